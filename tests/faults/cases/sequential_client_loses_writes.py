"""The writes that precede NBD_CMD_DISC take effect if the client's connection never overlapped another one.

The previous client has closed its socket, but a disk stall delays its last write.
"""

from cluster import Cluster
from common import SECTOR_SIZE, assert_control, assert_property
from fault_file_system import FS_WRITE
from nbd_client import WRITE, Client
from overlay_desktops import start_cluster

DISCONNECT = 2
WRITE_COUNT = 100
PAYLOAD = b"N" * SECTOR_SIZE


def write_and_disconnect(client, indexes):
    for index in indexes:
        client.send_request(WRITE, index * SECTOR_SIZE, SECTOR_SIZE, PAYLOAD)
    client.send_request(DISCONNECT)
    client.close()


def count_applied_writes(cluster, disk, desktop, stall_duration_s):
    path = cluster.create_desktop(0, desktop)
    client = Client(path)
    with disk.inject_fault(stall_duration_s, hang_mask=FS_WRITE):
        write_and_disconnect(client, [WRITE_COUNT])
        client = Client(path)
        client.read_bytes(0, SECTOR_SIZE)
    write_and_disconnect(client, range(WRITE_COUNT))
    client = Client(path)
    return sum(client.read_bytes(index * SECTOR_SIZE, SECTOR_SIZE) == PAYLOAD for index in range(WRITE_COUNT))


def run_check():
    cluster = Cluster(1)
    disk = cluster.mount_agent_disk(0)
    start_cluster(cluster)
    applied_count = count_applied_writes(cluster, disk, "short", 0.5)
    assert_control(applied_count == WRITE_COUNT, f"after a stall of 0.5 s, {applied_count=}")
    applied_count = count_applied_writes(cluster, disk, "long", 2)
    message = f"after a stall of 2 s, {applied_count} of {WRITE_COUNT} writes were applied"
    assert_property(applied_count == WRITE_COUNT, message)
    return message
