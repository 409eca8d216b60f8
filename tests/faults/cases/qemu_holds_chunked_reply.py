"""During an array outage, QEMU's NBD client completes each cached read while uncached ones are pending."""

from cluster import Cluster
from common import MIB, assert_control, assert_property, wait_until
from fault_file_system import FS_READ
from nbd_client import Client
from qemu_io import QemuIo

READ_COUNT = 45
TIMEOUT_S = 20


def count_completed_reads(cluster, desktop, uncached_offsets_mib):
    """Return how many consecutive cached reads of qemu-io complete behind uncached reads of 1 MiB."""
    socket_path = cluster.create_desktop(0, desktop)
    Client(socket_path).read_bytes(0, 2 * MIB)
    commands = [*(f"aio_read -q {offset}M 1M" for offset in uncached_offsets_mib), "sleep 1500"]
    commands += [f"read 0 {128 + 64 * (index % 15)}k" for index in range(READ_COUNT)]
    with cluster.array.inject_fault(hang_mask=FS_READ):
        client = QemuIo(socket_path, commands)
        wait_until(lambda: client.count_completed_reads(0) == READ_COUNT, TIMEOUT_S)
        completed_count = client.count_completed_reads(0)
        assert_control(client.process.poll() is None, "the uncached reads did not wait")
    assert_control(client.process.wait(60) == 0, "qemu-io failed")
    cluster.wait_until_ready()
    return completed_count


def run_check():
    cluster = Cluster(1, has_fuse_array=True, has_prefetch=False)
    cluster.publish_image(64 * MIB)
    cluster.start_daemons()
    assert_control(count_completed_reads(cluster, "control", [16]) == READ_COUNT, "reads wait behind 1 MiB")
    completed_count = count_completed_reads(cluster, "desktop", range(32, 40))
    message = f"{completed_count} of {READ_COUNT} cached reads completed behind 8 MiB of uncached reads"
    assert_property(completed_count == READ_COUNT, message)
    return message
