"""During a rolling upgrade, a read waits for a node of release 0.4.0 whose array path hangs for at most 6 s.

That node delegates no read, and the agent on its host has the same fault. In the control, no path hangs.
"""

import os

import history_cluster
from common import MIB, assert_control, assert_property
from history_cluster import BINARY, NO_PREFETCH_OPTIONS, RecordedCluster, get_array_slot, list_data_blocks, read_blocks

NODE_COUNT = 3
MAX_READ_DURATION_S = 6


def run_check():
    history_cluster.BINARY = os.environ["BINARY_0_4"]
    with RecordedCluster("upgrade", NODE_COUNT, 1, 15000, ["--no-preload"], NO_PREFETCH_OPTIONS) as cluster:
        cluster.publish_image(32 * MIB)
        for host in range(NODE_COUNT):
            cluster.start_daemon("node", host)
        history_cluster.BINARY = BINARY
        cluster.start_daemon("agent", 0)
        cluster.wait_until_ready()
        client = cluster.boot_desktop(0)
        control_s = max(read_blocks(client, list_data_blocks(0, 32)))
        assert_control(control_s < MAX_READ_DURATION_S, f"{control_s=:.1f}")
        for role in ("node", "agent"):
            cluster.array.set_fields(get_array_slot(role, 0), is_hung=1)
        durations = read_blocks(client, list_data_blocks(32, 256), 4)
        cluster.array.set_fields(get_array_slot("node", 0), is_hung=0)
        cluster.array.set_fields(get_array_slot("agent", 0), is_hung=0)
        message = f"{len(durations)} reads: longest_s={max(durations):.1f} total_s={sum(durations):.1f}"
        assert_property(max(durations) < MAX_READ_DURATION_S, message)
        return message
