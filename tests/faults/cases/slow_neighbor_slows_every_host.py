"""While no node is healthy, one host's slow path to the array does not slow down the desktops of the other hosts.

Four desktops on four hosts read the same cold blocks, with the default prefetch options. The only node is down, and
each array read of host 0 takes 0.5 s. In the control, that host's desktop does not read.
"""

import random

from common import MIB, assert_control, assert_property
from history_cluster import RecordedCluster, get_array_slot, list_data_blocks, read_blocks, run_concurrently

AGENT_COUNT = 4
READ_COUNT = 60
MAX_DURATION_S = 6


def measure_duration(name, hosts):
    """Return the longest total read time of a desktop on a host with a healthy path."""
    options = ["--memory", "256MiB", "--disk", "0", "--no-preload"]
    with RecordedCluster(name, 1, AGENT_COUNT, node_options=options, agent_options=options) as cluster:
        cluster.publish_image(64 * MIB)
        cluster.start_daemons()
        clients = [cluster.boot_desktop(host) for host in hosts]
        cluster.stop_daemon("node", 0)
        cluster.array.set_fields(get_array_slot("agent", 0), delay_us=500000)
        blocks = random.Random(1).sample(list_data_blocks(1, 1024), READ_COUNT)
        latencies = run_concurrently(
            lambda client=client: read_blocks(client, blocks, think_time_s=0.002) for client in clients
        )
        return max(sum(values) for host, values in zip(hosts, latencies) if host != 0)


def run_check():
    control_s = measure_duration("control", range(1, AGENT_COUNT))
    assert_control(control_s < MAX_DURATION_S, f"without the slow host: {control_s=:.1f}")
    duration_s = measure_duration("trigger", range(AGENT_COUNT))
    message = f"{READ_COUNT} reads on a healthy host: {duration_s=:.1f}, {control_s=:.1f}"
    assert_property(duration_s < MAX_DURATION_S, message)
    return message
