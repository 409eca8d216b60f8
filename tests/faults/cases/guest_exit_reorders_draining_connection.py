"""A write that precedes NBD_CMD_DISC never replaces a later, acknowledged write of another open connection.

A visible QEMU without libvirt exits just before these writes of a tool. Disk operations take 50 ms.
"""

import time

from cluster import Cluster
from common import SECTOR_SIZE, assert_control, assert_property
from export_commands import VirtualMachine
from nbd_client import WRITE, Client
from overlay_desktops import start_cluster

DISCONNECT = 2
DELAYS_S = [0.025 + 0.04 * index for index in range(12)]
OLD_PAYLOAD = b"O" * SECTOR_SIZE
NEW_PAYLOAD = b"N" * SECTOR_SIZE


def is_later_write_replaced(cluster, disk, desktop, delay_s, ends_guest):
    path = cluster.create_desktop(0, desktop)
    machine = VirtualMachine(path)
    assert_control(machine.write_pattern(1), "the guest's write failed")
    closed_client, client = Client(path), Client(path)
    with disk.inject_fault(delay_us=50000):
        if ends_guest:
            machine.kill_process()
        time.sleep(0.01)
        closed_client.send_request(WRITE, 0, SECTOR_SIZE, OLD_PAYLOAD)
        closed_client.send_request(DISCONNECT)
        closed_client.close()
        time.sleep(delay_s)
        assert_control(client.write_bytes(0, NEW_PAYLOAD) == 0, "the later write failed")
        time.sleep(0.5)
    machine.kill_process()
    return client.read_bytes(0, SECTOR_SIZE) != NEW_PAYLOAD


def run_check():
    cluster = Cluster(1)
    disk = cluster.mount_agent_disk(0)
    start_cluster(cluster)
    delays_s = {}
    for ends_guest in (False, True):
        delays_s[ends_guest] = [
            round(delay_s, 3) for index, delay_s in enumerate(DELAYS_S)
            if is_later_write_replaced(cluster, disk, f"guest{int(ends_guest)}-{index}", delay_s, ends_guest)]
    assert_control(not delays_s[False], "a write was replaced beside a running guest")
    assert_property(not delays_s[True], f"an acknowledged write was replaced with delays_s={delays_s[True]}")
    return "no write was replaced"
