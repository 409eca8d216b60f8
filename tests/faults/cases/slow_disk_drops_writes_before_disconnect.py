"""The writes that precede NBD_CMD_DISC take effect, also if the local disk stalls for 2 s.

docs/frontends.md excepts only a desktop that had another connection at the same time. Here the next client connects
after the first has closed its socket. Its write must never be replaced.
"""

import time

from cluster import Cluster
from common import SECTOR_SIZE, assert_control, assert_property
from fault_file_system import FS_WRITE
from nbd_client import WRITE, Client
from overlay_desktops import start_cluster

DISCONNECT = 2
WRITE_COUNT = 100
OLD_PAYLOAD = b"O" * SECTOR_SIZE
NEW_PAYLOAD = b"N" * SECTOR_SIZE


def count_applied_writes(cluster, disk, desktop, stall_duration_s):
    path = cluster.create_desktop(0, desktop)
    client = Client(path)
    with disk.inject_fault(stall_duration_s, hang_mask=FS_WRITE):
        for index in range(WRITE_COUNT + 1):
            client.send_request(WRITE, index * SECTOR_SIZE, SECTOR_SIZE, OLD_PAYLOAD)
        client.send_request(DISCONNECT)
        client.close()
        client = Client(path)
    last_offset = WRITE_COUNT * SECTOR_SIZE
    assert_control(client.write_bytes(last_offset, NEW_PAYLOAD) == 0, "a write failed without a fault")
    time.sleep(0.5)
    assert_property(client.read_bytes(last_offset, SECTOR_SIZE) == NEW_PAYLOAD, "a later write was replaced")
    return sum(client.read_bytes(index * SECTOR_SIZE, SECTOR_SIZE) == OLD_PAYLOAD for index in range(WRITE_COUNT))


def run_check():
    cluster = Cluster(1)
    disk = cluster.mount_agent_disk(0)
    start_cluster(cluster)
    applied_count = count_applied_writes(cluster, disk, "short", 0.5)
    assert_control(applied_count == WRITE_COUNT, f"with a stall of 0.5 s, applied_count={applied_count}")
    applied_count = count_applied_writes(cluster, disk, "long", 2)
    message = f"with a stall of 2 s, {applied_count} of {WRITE_COUNT} writes were applied"
    assert_property(applied_count == WRITE_COUNT, message)
    return message
