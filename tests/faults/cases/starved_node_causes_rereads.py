"""A live owner that loses the CPU once, for under a second, causes no second array read.

SIGSTOP stands in for CPU steal, which also suspends every thread of the node. The owner caches every block.
"""

import signal
import time
from functools import partial

from common import BLOCK_SIZE, MIB, assert_control, assert_property
from history_cluster import NO_PREFETCH_OPTIONS, RecordedCluster, RereadSummary, read_blocks, run_concurrently

HOST_COUNT = 3
IMAGE_SIZE = 96 * MIB
QUEUE_DEPTH = 32
CONTROL_STEAL_S = 0.4
TRIGGER_STEAL_S = 0.98


def run_scenario(name, steal_s):
    with RecordedCluster(name, HOST_COUNT, HOST_COUNT, agent_options=NO_PREFETCH_OPTIONS) as cluster:
        cluster.publish_image(IMAGE_SIZE)
        cluster.start_daemons()
        block_indexes = range(IMAGE_SIZE // BLOCK_SIZE)
        first_client, *clients = [cluster.boot_desktop(host) for host in range(HOST_COUNT)]
        read_blocks(first_client, block_indexes, 8)

        def suspend_node():
            for delay_s, signal_number in ((1, signal.SIGSTOP), (steal_s, signal.SIGCONT)):
                time.sleep(delay_s)
                cluster.processes["node", 0].send_signal(signal_number)

        readers = [partial(read_blocks, client, block_indexes, QUEUE_DEPTH, think_time_s=0.002) for client in clients]
        run_concurrently([suspend_node, *readers])
        return RereadSummary(cluster.load_array_reads())


def run_check():
    control = run_scenario("control", CONTROL_STEAL_S)
    assert_control(control.reread_count == 0, f"with steal_s={CONTROL_STEAL_S}: {control}")
    for attempt in range(3):
        summary = run_scenario(f"trigger{attempt}", TRIGGER_STEAL_S)
        assert_property(summary.reread_count == 0, f"with steal_s={TRIGGER_STEAL_S}: {summary}")
    return str(summary)
