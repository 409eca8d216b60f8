"""A read waits for one slow node for at most 6 s in total, also if it first goes through a relay.

One node's link degrades to 10 Mbit/s, so agents log node_slow and use relays. It then degrades further. In the control,
it degrades to the final rate at once, so no relay is in use. The array and the other nodes are idle.
"""

import random
from functools import partial

from common import BLOCK_SIZE, MIB, assert_control, assert_property
from history_cluster import (
    RecordedCluster, compute_fingerprint, list_data_blocks, rank_hosts, read_blocks, run_concurrently,
)
from history_network import BridgedNetwork

HOSTS = range(4)
IMAGE_SIZE = 120 * MIB
SLOW_NODE = ("node", 0)
FINAL_RATE = "300kbit"
MAX_READ_DURATION_S = 7


def run_scenario(name, network, uses_relays):
    """Return the latencies of the reads at FINAL_RATE in seconds, in ascending order."""
    options = ["--no-preload", "--no-readahead", "--no-boot-profiles"]
    with RecordedCluster(name, len(HOSTS), len(HOSTS), agent_options=options, network=network) as cluster:
        cluster.publish_image(IMAGE_SIZE)
        cluster.start_daemons()
        cluster.run_command("image", "warm")
        blocks = list_data_blocks(1, IMAGE_SIZE // BLOCK_SIZE)
        random.Random(1).shuffle(blocks)
        slow_blocks = [index for index in blocks if rank_hosts(compute_fingerprint(index), HOSTS)[0] == 0]
        clients = [cluster.boot_desktop(host) for host in HOSTS]
        for client in clients:
            read_blocks(client, [index for index in blocks if index not in slow_blocks][:300])
        if uses_relays:
            network.limit_egress_rate(SLOW_NODE, "10mbit")
            for client in clients:
                read_blocks(client, slow_blocks[:34])
            event_count = cluster.count_log_lines("agent", "node_slow")
            assert_control(event_count >= len(HOSTS), f"an agent did not log node_slow: {event_count=}")
            network.restore_egress_rate(SLOW_NODE)
        network.limit_egress_rate(SLOW_NODE, FINAL_RATE)
        latencies = run_concurrently(
            partial(read_blocks, client, slow_blocks[40 + host::len(HOSTS)][:24], 16, think_time_s=0.2)
            for host, client in enumerate(clients)
        )
        network.restore_egress_rate(SLOW_NODE)
        return sorted(sum(latencies, []))


def run_check():
    network = BridgedNetwork()
    control_max_s = run_scenario("control", network, False)[-1]
    assert_control(control_max_s < MAX_READ_DURATION_S, f"without relays: {control_max_s=:.1f}")
    latencies = run_scenario("trigger", network, True)
    slow_count = sum(latency > MAX_READ_DURATION_S for latency in latencies)
    description = (
        f"{slow_count} of {len(latencies)} reads took over {MAX_READ_DURATION_S} s, and the slowest "
        f"{latencies[-1]:.1f} s; {control_max_s=:.1f}"
    )
    assert_property(slow_count == 0, description)
    return description
