"""A read waits for failing nodes for at most 6 s in total, while the array and the other nodes are idle.

The links of two of four nodes are degraded to 10 Mbit/s. In the control, both links are cut.
"""

import random
from functools import partial

from common import BLOCK_SIZE, MIB, assert_control, assert_property
from history_cluster import RecordedCluster, read_blocks, run_concurrently
from history_network import BridgedNetwork

HOST_COUNT = 4
IMAGE_SIZE = 256 * MIB
DESKTOP_COUNT = 40
QUEUE_DEPTH = 32
READS_PER_DESKTOP = 64
FAILING_NODES = [("node", 0), ("node", 1)]
# 6 s, plus a margin for the array.
MAX_READ_DURATION_S = 10


def run_scenario(name, network, is_link_cut):
    """Return the latencies of all reads in seconds, in ascending order."""
    with RecordedCluster(name, HOST_COUNT, HOST_COUNT, network=network) as cluster:
        cluster.publish_image(IMAGE_SIZE)
        cluster.start_daemons()
        cluster.run_command("image", "warm")
        block_indexes = random.Random(1).sample(range(IMAGE_SIZE // BLOCK_SIZE), DESKTOP_COUNT * READS_PER_DESKTOP)
        clients = [cluster.boot_desktop(index % HOST_COUNT, f"desktop{index}") for index in range(DESKTOP_COUNT)]
        other_daemons = [daemon for daemon in cluster.processes if daemon not in FAILING_NODES]
        if is_link_cut:
            network.drop_packets("cut", FAILING_NODES, other_daemons)
        else:
            for node in FAILING_NODES:
                network.limit_egress_rate(node, "10mbit")
        latencies = run_concurrently(
            partial(read_blocks, client, block_indexes[index::DESKTOP_COUNT], QUEUE_DEPTH)
            for index, client in enumerate(clients)
        )
        if is_link_cut:
            network.restore_packets("cut", other_daemons)
        return sorted(sum(latencies, []))


def run_check():
    network = BridgedNetwork()
    control_max_s = run_scenario("control", network, True)[-1]
    assert_control(control_max_s < MAX_READ_DURATION_S, f"with a cut link: {control_max_s=:.1f}")
    latencies = run_scenario("trigger", network, False)
    slow_count = sum(latency > MAX_READ_DURATION_S for latency in latencies)
    description = (
        f"{slow_count} of {len(latencies)} reads took over {MAX_READ_DURATION_S} s, and the slowest "
        f"{latencies[-1]:.1f} s; {control_max_s=:.1f}"
    )
    assert_property(slow_count == 0, description)
    return description
