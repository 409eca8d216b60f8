"""During a rolling upgrade, agents of release 0.4.0 share their array reads while every node's array path hangs.

They do so only after each node has reported its stall in a heartbeat.
"""

import os
from functools import partial

import history_cluster
from common import MIB, assert_property
from history_cluster import (
    BINARY, NO_PREFETCH_OPTIONS, RecordedCluster, RereadSummary, get_array_slot, list_data_blocks, read_blocks,
    run_concurrently,
)

HOST_COUNT = 3
QUEUE_DEPTH = 8


def run_check():
    history_cluster.BINARY = os.environ["BINARY_0_4"]
    with RecordedCluster("upgrade", HOST_COUNT, HOST_COUNT, 15000, ["--no-preload"], NO_PREFETCH_OPTIONS) as cluster:
        cluster.publish_image(16 * MIB)
        for host in range(HOST_COUNT):
            cluster.start_daemon("node", host, BINARY)
            cluster.start_daemon("agent", host)
        cluster.wait_until_ready()
        clients = [cluster.boot_desktop(host) for host in range(HOST_COUNT)]
        for client in clients:
            read_blocks(client, list_data_blocks(0, 8))
        for host in range(HOST_COUNT):
            cluster.array.set_fields(get_array_slot("node", host), is_hung=1)
        block_indexes = list_data_blocks(8, 256)
        run_concurrently(partial(read_blocks, client, block_indexes, QUEUE_DEPTH) for client in clients)
        summary = RereadSummary(cluster.load_array_reads())
        # Each agent may itself read the blocks that are pending while it detects the stalls.
        assert_property(summary.reread_count <= HOST_COUNT * HOST_COUNT * QUEUE_DEPTH, str(summary))
        return str(summary)
