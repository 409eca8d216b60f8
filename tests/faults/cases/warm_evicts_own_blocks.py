"""`image warm` loads a version that fits the nodes' disks, and reads no cached block again.

The version takes 63% of --disk. Each patch changes a fifth of it, and is published and then warmed, as in
docs/operations.md. Once superseded blocks fill the disk, the command deletes the oldest segments, which hold the
unchanged blocks of the version that it is loading. The controls are the earlier patches.
"""

from cluster import Cluster
from common import WORK_DIRECTORY, assert_control, assert_property
from readpath_support import get_block_bytes, sum_metric

BLOCK_COUNT = 1600  # 100 MiB.
UNCHANGED_BLOCK_COUNT = 1280
CONTROL_VERSION_COUNT = 2
VERSION_COUNT = 6


def run_check():
    cluster = Cluster(1, node_memory_mib=8)
    cluster.options["node"] = ["--disk", "160MiB", "--preload"]
    cluster.start_daemons()
    path = WORK_DIRECTORY / "source.raw"
    for version in range(1, VERSION_COUNT + 1):
        seeds = ["base" if index < UNCHANGED_BLOCK_COUNT else version for index in range(BLOCK_COUNT)]
        path.write_bytes(b"".join(get_block_bytes(seed, index) for index, seed in enumerate(seeds)))
        cluster.run_command("image", "publish", "image", path, "--format", "raw")
        result = cluster.run_command("image", "warm", "image", check=False)
        reread_count = sum_metric(cluster, "bootcache_array_rereads_total")
        message = f"image warm of {version=}: exit_code={result.returncode} {reread_count=} {result.stderr}"
        is_loaded = result.returncode == 0 and reread_count == 0
        (assert_control if version <= CONTROL_VERSION_COUNT else assert_property)(is_loaded, message)
    return message
