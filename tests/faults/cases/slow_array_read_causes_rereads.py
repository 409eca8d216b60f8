"""One slow array read causes no second read of the other blocks of its live owner.

One desktop waits 8 s for its block, while desktops on every host miss the same other blocks together. The owner
completes all of its other array reads in the meantime. The slow block itself may be read twice.
"""

import threading
import time
from functools import partial

from common import BLOCK_SIZE, MIB, assert_control, assert_property
from history_cluster import (
    NO_PREFETCH_OPTIONS, RecordedCluster, RereadSummary, list_data_blocks, read_blocks, run_concurrently,
)

HOST_COUNT = 3
IMAGE_SIZE = 64 * MIB
ARRAY_LATENCY_US = 5000
SLOW_READ_MS = 8000


def run_scenario(name, slow_read_count):
    with RecordedCluster(name, HOST_COUNT, HOST_COUNT, 15000, ["--no-preload"], NO_PREFETCH_OPTIONS) as cluster:
        cluster.publish_image(IMAGE_SIZE)
        cluster.start_daemons()
        slow_index, *block_indexes = list_data_blocks(0, IMAGE_SIZE // BLOCK_SIZE)
        clients = [cluster.boot_desktop(host) for host in range(HOST_COUNT)]
        slow_client = cluster.boot_desktop(0, "slow")
        cluster.array.set_fields(delay_us=ARRAY_LATENCY_US, slow_read_ms=SLOW_READ_MS, slow_read_count=slow_read_count)
        barrier = threading.Barrier(HOST_COUNT, timeout=60)

        def run_boot(client):
            time.sleep(1)
            for block_index in block_indexes:
                barrier.wait()
                read_blocks(client, [block_index])

        boots = [partial(run_boot, client) for client in clients]
        run_concurrently([partial(read_blocks, slow_client, [slow_index]), *boots])
        return RereadSummary(cluster.load_array_reads())


def run_check():
    control = run_scenario("control", 0)
    assert_control(control.reread_count == 0, f"without a slow read: {control}")
    summary = run_scenario("trigger", 1)
    assert_property(summary.reread_count <= 1, f"after one array read of {SLOW_READ_MS} ms: {summary}")
    return str(summary)
