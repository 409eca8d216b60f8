"""A client that sends NBD_CMD_DISC before its open is answered affects only itself.

The desktop has a pending order, and the local disk stalls briefly during a closed connection's last write.
"""

import socket
import struct
import time

from cluster import Cluster
from common import assert_control, assert_property
from fault_file_system import FS_SYNC
from nbd_client import CLIENT_FLAGS, FLAG_FUA, OPTION_GO, REQUEST_MAGIC, WRITE, Client
from overlay_desktops import PAYLOAD, start_cluster

DISCONNECT = 2
TIMEOUT_S = 15


def abandon_open(path, sends_disconnect):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(path))
        connection.recv(18)
        connection.sendall(struct.pack(">I", CLIENT_FLAGS) + b"IHAVEOPT" + struct.pack(">II", OPTION_GO, 6) + bytes(6))
        time.sleep(0.5)
        if sends_disconnect:
            connection.sendall(struct.pack(">IHHQQI", REQUEST_MAGIC, 0, DISCONNECT, 0, 0, 0))


def can_write_afterwards(cluster, disk, desktop, sends_disconnect):
    path = cluster.create_desktop(0, desktop)
    cluster.run_desktop_command(0, "reset", desktop, "--label", desktop)
    first, second, writer = Client(path), Client(path), Client(path, TIMEOUT_S)
    cluster.run_desktop_command(0, "reset", "--label", desktop, "--all-hosts")
    with disk.inject_fault(hang_mask=FS_SYNC):
        first.send_request(WRITE, 0, len(PAYLOAD), PAYLOAD, FLAG_FUA)
        time.sleep(0.2)
        first.close()
        abandon_open(path, sends_disconnect)
        second.send_request(WRITE, 0, len(PAYLOAD), PAYLOAD)
        time.sleep(0.2)
        second.close()
    try:
        return writer.write_bytes(0, PAYLOAD) == 0
    except TimeoutError:
        return False


def run_check():
    cluster = Cluster(1)
    disk = cluster.mount_agent_disk(0)
    start_cluster(cluster)
    assert_control(can_write_afterwards(cluster, disk, "control", False), "a write failed without NBD_CMD_DISC")
    assert_property(can_write_afterwards(cluster, disk, "guest", True), f"a write hung for timeout_s={TIMEOUT_S}")
    return "the other client can write"
