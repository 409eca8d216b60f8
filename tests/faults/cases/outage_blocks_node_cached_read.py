"""During an array outage, a block in a node's cache is served, even behind many uncached reads.

docs/guarantees.md permits it to wait 3 s. Each desktop has one uncached read of 8 MiB and 7 of 4 KiB pending.
"""

import time

from cluster import Cluster
from common import BLOCK_SIZE, KIB, MIB, assert_control, assert_property
from fault_file_system import FS_READ
from nbd_client import READ, Client
from sectors import get_image_bytes

DESKTOP_COUNT = 40
READ_TIMEOUT_S = 12


def is_cached_read_served(cluster, clients, cached_offset, uncached_offset):
    with cluster.array.inject_fault(hang_mask=FS_READ):
        for client in clients:
            client.send_request(READ, uncached_offset, 8 * MIB)
            for index in range(7):
                client.send_request(READ, uncached_offset + index * BLOCK_SIZE, 4 * KIB)
        time.sleep(3)
        reader = clients[-1]
        reader.send_request(READ, cached_offset, 4 * KIB)
        deadline = time.monotonic() + READ_TIMEOUT_S
        is_served = False
        while not is_served and time.monotonic() < deadline:
            replies = reader.receive_replies(0.5)
            is_served = any(reply.data == get_image_bytes(cached_offset, 4 * KIB) for reply in replies)
    for client in clients:
        client.receive_replies(30)
        assert_control(not client.pending, "reads are pending 30 s after the outage")
    return is_served


def run_check():
    cluster = Cluster(2, has_fuse_array=True, node_memory_mib=256, agent_memory_mib=256, has_prefetch=False)
    cluster.publish_image(48 * MIB)
    cluster.start_daemons()
    Client(cluster.create_desktop(1, "other-host")).read_bytes(0, 4 * MIB)
    clients = [Client(cluster.create_desktop(0, f"desktop{index}")) for index in range(DESKTOP_COUNT)]
    clients[0].read_bytes(0, 4 * KIB)
    assert_control(is_cached_read_served(cluster, clients[:4], MIB, 16 * MIB), "not served with 4 desktops")
    cluster.wait_until_ready()
    is_served = is_cached_read_served(cluster, clients, 2 * MIB, 32 * MIB)
    message = f"with {DESKTOP_COUNT} desktops, a block in a node's cache has is_served={is_served}"
    assert_property(is_served, f"{message} after {READ_TIMEOUT_S} s")
    return message
