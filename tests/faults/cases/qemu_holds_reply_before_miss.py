"""During an array outage, QEMU's NBD client completes a cached read that an uncached one follows at once."""

from cluster import Cluster
from common import MIB, assert_control, assert_property, wait_until
from fault_file_system import FS_READ
from nbd_client import Client
from qemu_io import QemuIo

PAIR_COUNT = 10


def is_first_read_completed(socket_path, second_offset_mib):
    client = QemuIo(socket_path, ["aio_read 0 4k", f"aio_read -q {second_offset_mib}M 4k"])
    is_completed = bool(wait_until(lambda: client.count_completed_reads(0), 8))
    client.process.kill()
    client.process.wait()
    return is_completed


def run_check():
    cluster = Cluster(1, has_fuse_array=True, has_prefetch=False)
    cluster.publish_image(32 * MIB)
    cluster.start_daemons()
    socket_path = cluster.create_desktop(0, "desktop")
    Client(socket_path).read_bytes(0, 2 * MIB)
    with cluster.array.inject_fault(hang_mask=FS_READ):
        assert_control(all(is_first_read_completed(socket_path, 1) for _ in range(PAIR_COUNT)),
                       "the first of two cached reads did not complete")
        is_served = all(is_first_read_completed(socket_path, 16 + index) for index in range(PAIR_COUNT))
    message = f"cached reads before uncached ones have is_served={is_served}"
    assert_property(is_served, message)
    return message
