"""Packet loss with a 20 ms round trip causes no second array read. The owner is alive.

The loss is 3% in each direction, and then 8%.
"""

import itertools
import random
import time
from functools import partial

from common import BLOCK_SIZE, MIB, assert_control, assert_property
from history_cluster import NO_PREFETCH_OPTIONS, RecordedCluster, RereadSummary, read_blocks, run_concurrently
from history_network import LossyNetwork

NODE_COUNT = 1
AGENT_COUNT = 32
IMAGE_SIZE = 64 * MIB
ROUND_TRIP_S = 0.02
# Each entry is (loss_fraction, duration_s).
TRIGGERS = ((0.03, 60), (0.08, 40))


def run_scenario(name, loss_fraction, duration_s):
    with (
        LossyNetwork(name, ROUND_TRIP_S, loss_fraction) as network,
        RecordedCluster(name, NODE_COUNT, AGENT_COUNT, agent_options=NO_PREFETCH_OPTIONS, network=network) as cluster,
    ):
        cluster.publish_image(IMAGE_SIZE)
        cluster.start_daemons()
        deadline = time.monotonic() + duration_s

        def run_boot(host):
            block_indexes = list(range(IMAGE_SIZE // BLOCK_SIZE))
            random.Random(host).shuffle(block_indexes)
            indexes_before_deadline = itertools.takewhile(lambda _: time.monotonic() < deadline, block_indexes)
            read_blocks(cluster.boot_desktop(host), indexes_before_deadline)

        run_concurrently(partial(run_boot, host) for host in range(AGENT_COUNT))
        return RereadSummary(cluster.load_array_reads()), cluster.count_log_lines("agent", "no heartbeat reply")


def run_check():
    control, _ = run_scenario("control", 0, 10)
    assert_control(control.reread_count == 0, f"without packet loss: {control}")
    for index, (loss_fraction, duration_s) in enumerate(TRIGGERS):
        summary, timeout_count = run_scenario(f"trigger{index}", loss_fraction, duration_s)
        description = f"{loss_fraction=}: {timeout_count} heartbeat timeouts, {summary}"
        assert_property(summary.reread_count == 0, description)
    return description
