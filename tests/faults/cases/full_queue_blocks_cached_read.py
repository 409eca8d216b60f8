"""During an array outage, a cached block is served behind any number of uncached reads of its connection."""

from cluster import Cluster
from common import KIB, MIB, assert_control, assert_property, wait_until
from fault_file_system import FS_READ
from nbd_client import READ, Client


def is_cached_read_served(client, uncached_count):
    for _ in range(uncached_count):
        client.send_request(READ, 16 * MIB, 4 * KIB)
    client.send_request(READ, 0, 4 * KIB)
    return bool(wait_until(lambda: client.receive_replies(0.5), 8))


def run_check():
    cluster = Cluster(1, has_fuse_array=True, has_prefetch=False)
    cluster.publish_image(32 * MIB)
    cluster.start_daemons()
    clients = [Client(cluster.create_desktop(0, name)) for name in ("control", "desktop")]
    clients[0].read_bytes(0, 4 * KIB)
    with cluster.array.inject_fault(hang_mask=FS_READ):
        assert_control(is_cached_read_served(clients[0], 63), "not served behind 63 uncached reads")
        is_served = is_cached_read_served(clients[1], 64)
    message = f"behind 64 uncached reads, a cached one has is_served={is_served}"
    assert_property(is_served, message)
    return message
