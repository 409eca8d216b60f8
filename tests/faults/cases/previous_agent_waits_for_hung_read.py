"""During a rolling upgrade, a read waits for a failing node for at most 6 s.

One array read of an upgraded node hangs, while its other reads work. The agent runs release 0.4.0.
In the control, the nodes run 0.4.0 too.
"""

import os

import history_cluster
from common import MIB, assert_control, assert_property
from history_cluster import (
    BINARY, NO_PREFETCH_OPTIONS, RecordedCluster, compute_fingerprint, get_array_slot, list_data_blocks, rank_hosts,
    read_blocks,
)

NODE_COUNT = 3
HANG_DURATION_S = 20
MAX_READ_DURATION_S = 10  # 6 s, plus a margin.


def measure_read_duration(name, node_binary):
    history_cluster.BINARY = os.environ["BINARY_0_4"]
    with RecordedCluster(name, NODE_COUNT, 1, 15000, ["--no-preload"], NO_PREFETCH_OPTIONS) as cluster:
        cluster.publish_image(32 * MIB)
        cluster.start_daemon("agent", 0)
        history_cluster.BINARY = node_binary
        for host in range(NODE_COUNT):
            cluster.start_daemon("node", host)
        cluster.wait_until_ready()
        *block_indexes, hung_index = list_data_blocks(0, 32)
        client = cluster.boot_desktop(0)
        read_blocks(client, block_indexes)
        owner = rank_hosts(compute_fingerprint(hung_index), range(NODE_COUNT))[0]
        cluster.array.set_fields(get_array_slot("node", owner), slow_read_ms=1000 * HANG_DURATION_S, slow_read_count=1)
        return read_blocks(client, [hung_index])[0]


def run_check():
    control_duration_s = measure_read_duration("control", os.environ["BINARY_0_4"])
    assert_control(control_duration_s < MAX_READ_DURATION_S, f"{control_duration_s=:.1f}")
    duration_s = measure_read_duration("trigger", BINARY)
    message = f"with upgraded nodes: {duration_s=:.1f}; {control_duration_s=:.1f}"
    assert_property(duration_s < MAX_READ_DURATION_S, message)
    return message
