"""An immediate, orderly restart of a node causes no array read of the blocks on its disk."""

import signal
import time
from functools import partial

from common import BLOCK_SIZE, MIB, assert_control, assert_property
from history_cluster import RecordedCluster, RereadSummary, read_blocks, run_concurrently

HOST_COUNT = 3
IMAGE_SIZE = 192 * MIB


def run_scenario(name, has_restart):
    with RecordedCluster(name, HOST_COUNT, HOST_COUNT) as cluster:
        cluster.publish_image(IMAGE_SIZE)
        cluster.start_daemons()
        cluster.run_command("image", "warm")
        block_count = IMAGE_SIZE // BLOCK_SIZE

        def restart_node():
            time.sleep(0.5)
            cluster.stop_daemon("node", 0, signal.SIGTERM)
            cluster.start_daemon("node", 0)

        tasks = [restart_node] if has_restart else []
        for host in range(HOST_COUNT):
            block_indexes = [index * 769 % block_count for index in range(host, block_count, HOST_COUNT)]
            tasks.append(partial(read_blocks, cluster.boot_desktop(host), block_indexes, 8, think_time_s=0.002))
        run_concurrently(tasks)
        return RereadSummary(cluster.load_array_reads())


def run_check():
    control = run_scenario("control", False)
    assert_control(control.reread_count == 0, f"without a restart: {control}")
    summary = run_scenario("trigger", True)
    assert_property(summary.reread_count == 0, f"after one restart with SIGTERM: {summary}")
    return str(summary)
