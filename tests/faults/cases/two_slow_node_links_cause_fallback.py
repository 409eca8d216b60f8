"""Agents do not read the array themselves while a healthy node could deliver the block.

The links of two of four nodes are degraded to 10 Mbit/s. In the control, only one link is.
"""

import random
from functools import partial

from common import BLOCK_SIZE, assert_control, assert_property
from history_cluster import RecordedCluster, RereadSummary, read_blocks, run_concurrently
from history_network import BridgedNetwork
from two_slow_node_links_stall_reads import DESKTOP_COUNT, HOST_COUNT, IMAGE_SIZE, QUEUE_DEPTH, READS_PER_DESKTOP

MAX_AGENT_READ_COUNT = 50


def count_agent_reads(name, network, slow_node_count):
    with RecordedCluster(name, HOST_COUNT, HOST_COUNT, network=network) as cluster:
        cluster.publish_image(IMAGE_SIZE)
        cluster.start_daemons()
        cluster.run_command("image", "warm")
        block_indexes = random.Random(1).sample(range(IMAGE_SIZE // BLOCK_SIZE), DESKTOP_COUNT * READS_PER_DESKTOP)
        clients = [cluster.boot_desktop(index % HOST_COUNT, f"desktop{index}") for index in range(DESKTOP_COUNT)]
        for host in range(slow_node_count):
            network.limit_egress_rate(("node", host), "10mbit")
        run_concurrently(
            partial(read_blocks, client, block_indexes[index::DESKTOP_COUNT], QUEUE_DEPTH)
            for index, client in enumerate(clients)
        )
        for host in range(slow_node_count):
            network.restore_egress_rate(("node", host))
        return sum(read.daemon[0] == "agent" for read in RereadSummary(cluster.load_array_reads()).rereads)


def run_check():
    network = BridgedNetwork()
    control_count = count_agent_reads("control", network, slow_node_count=1)
    assert_control(control_count <= MAX_AGENT_READ_COUNT, f"with one slow link: {control_count=}")
    read_count = count_agent_reads("trigger", network, slow_node_count=2)
    description = f"agents read {read_count} blocks from the array; {control_count=}"
    assert_property(read_count <= MAX_AGENT_READ_COUNT, description)
    return description
