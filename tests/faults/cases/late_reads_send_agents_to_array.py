"""A few slow array reads cause no herd: the other blocks of the image are still read once, by their owners.

Six desktops on six hosts read the same cold blocks. Two reads of each node take 10 s, and all others take 5 ms.
In the control, one read of each node is slow.
"""

import random
import threading

from common import MIB, assert_control, assert_property
from history_cluster import (
    NO_PREFETCH_OPTIONS, RecordedCluster, RereadSummary, get_array_slot, list_data_blocks, read_blocks,
    run_concurrently,
)

NODE_COUNT = 3
AGENT_COUNT = 6
MAX_REREAD_COUNT = 50


def count_rereads(name, slow_read_count):
    options = ["--memory", "256MiB", "--disk", "0"]
    with RecordedCluster(name, NODE_COUNT, AGENT_COUNT, node_options=[*options, "--no-preload"],
                         agent_options=[*options, *NO_PREFETCH_OPTIONS]) as cluster:
        cluster.publish_image(64 * MIB)
        cluster.start_daemons()
        clients = [cluster.boot_desktop(host) for host in range(AGENT_COUNT)]
        for client in clients:
            read_blocks(client, [0])
        blocks = list_data_blocks(1, 1024)
        random.Random(1).shuffle(blocks)
        cluster.array.set_fields(delay_us=5000)

        def inject_slow_reads():
            for host in range(NODE_COUNT):
                slot = get_array_slot("node", host)
                cluster.array.set_fields(slot, slow_read_ms=10000, slow_read_count=slow_read_count)

        threading.Timer(1, inject_slow_reads).start()
        run_concurrently(
            lambda client=client: read_blocks(client, blocks, queue_depth=16, think_time_s=0.01) for client in clients
        )
        return RereadSummary(cluster.load_array_reads())


def run_check():
    control = count_rereads("control", slow_read_count=1)
    assert_control(control.reread_count <= MAX_REREAD_COUNT, f"one slow read per node: {control}")
    summary = count_rereads("trigger", slow_read_count=2)
    message = f"two slow reads per node: {summary}; one: {control}"
    assert_property(summary.reread_count <= MAX_REREAD_COUNT, message)
    return message
