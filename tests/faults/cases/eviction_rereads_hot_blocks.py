"""Without a disk tier, eviction causes a second array read of at most 1% of the hot blocks.

Every boot reads the same hot blocks, which fill 90% of the nodes' memory, and then blocks of its own. Each boot
runs on another host, so no host cache hides the eviction. The control has the default disk tier.
"""

import random
import time
from functools import partial

from common import BLOCK_SIZE, MIB, assert_control, assert_property
from history_cluster import (
    RecordedCluster, RereadSummary, compute_fingerprint, list_data_blocks, read_blocks, run_concurrently,
)

NODE_COUNT = 2
AGENT_COUNT = 6
NODE_MEMORY_MIB = 32
IMAGE_SIZE = 512 * MIB
HOT_BLOCK_COUNT = int(0.9 * NODE_COUNT * NODE_MEMORY_MIB * MIB / BLOCK_SIZE)
BOOT_INTERVAL_S = 2
MAX_REREAD_FRACTION = 0.01


def run_boot(cluster, host, block_indexes):
    time.sleep(host * BOOT_INTERVAL_S)
    read_blocks(cluster.boot_desktop(host), block_indexes, length=BLOCK_SIZE)


def run_scenario(name, disk_options):
    node_options = ["--memory", f"{NODE_MEMORY_MIB}MiB", *disk_options]
    with RecordedCluster(name, NODE_COUNT, AGENT_COUNT, 15000, node_options, ["--memory", "256MiB"]) as cluster:
        cluster.publish_image(IMAGE_SIZE)
        cluster.start_daemons()
        block_indexes = list_data_blocks(0, IMAGE_SIZE // BLOCK_SIZE)
        random.Random(1).shuffle(block_indexes)
        hot_indexes, cold_indexes = block_indexes[:HOT_BLOCK_COUNT], block_indexes[HOT_BLOCK_COUNT:]
        run_concurrently(
            partial(run_boot, cluster, host, hot_indexes + cold_indexes[host::AGENT_COUNT])
            for host in range(AGENT_COUNT)
        )
        hot_fingerprints = set(map(compute_fingerprint, hot_indexes))
        return RereadSummary([read for read in cluster.load_array_reads() if read.fingerprint in hot_fingerprints])


def run_check():
    control = run_scenario("control", [])
    assert_control(control.reread_count == 0, f"hot blocks with a disk tier: {control}")
    for attempt in range(4):
        summary = run_scenario(f"trigger{attempt}", ["--disk", "0"])
        is_within_target = summary.reread_count <= MAX_REREAD_FRACTION * HOT_BLOCK_COUNT
        assert_property(is_within_target, f"hot blocks with --disk 0: {summary}")
    return str(summary)
