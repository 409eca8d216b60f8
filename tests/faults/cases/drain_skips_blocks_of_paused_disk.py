"""`host drain --wait` succeeds only after it has moved the node's blocks to the other nodes.

Reads of the drained node's disk pause for 3 s during the transfer. The control is a drain without the pause.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from common import WORK_DIRECTORY, assert_control, assert_property, wait_until
from fault_file_system import FS_READ, FaultFileSystem
from readpath_support import publish_random_image, sum_metric

BLOCK_COUNT = 4000
DISK_DELAY_US = 3000
PAUSE_DURATION_S = 3
MAX_CATALOG_POLL_INTERVAL_S = 2


def pause_during_transfer(cluster, disk):
    has_started = wait_until(lambda: sum_metric(cluster, "bootcache_transfer_received_blocks_total") > 0, 10, 0.02)
    assert_control(has_started, "the transfer did not start")
    with disk.inject_fault(hang_mask=FS_READ):
        time.sleep(PAUSE_DURATION_S)


def drain_and_check(cluster):
    """Drain host1, and return the result of `image warm --check`."""
    cluster.run_command("host", "drain", "host1", "--wait")
    return cluster.run_command("image", "warm", "--check", check=False)


def run_check():
    cluster = Cluster(2, node_memory_mib=8, has_prefetch=False)
    disk = FaultFileSystem("node-disk")
    cluster.data_directories["node", 1] = disk.get_directory() / "data"
    publish_random_image(cluster, "image", BLOCK_COUNT)
    cluster.start_daemons()
    cluster.run_command("image", "warm")
    disk.set_fault(delay_us=DISK_DELAY_US)
    result = drain_and_check(cluster)
    assert_control(result.returncode == 0, f"without the pause: {result.stderr}")

    cluster.run_command("host", "resume", "host1")
    time.sleep(MAX_CATALOG_POLL_INTERVAL_S)
    cluster.stop_daemon("node", 0)
    shutil.rmtree(WORK_DIRECTORY / "node0")
    cluster.start_daemon("node", 0)
    cluster.wait_until_ready()
    cluster.run_command("image", "warm")
    with ThreadPoolExecutor(1) as executor:
        pause = executor.submit(pause_during_transfer, cluster, disk)
        result = drain_and_check(cluster)
    pause.result()
    assert_property(result.returncode == 0, f"host drain --wait exited with code 0, but: {result.stderr}")
    return "the other node has every block after the drain"
