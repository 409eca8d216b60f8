"""`image warm` exits 0 only if it has loaded every version that it names into the nodes.

The node's cache holds one of two images, so the second evicts the first within one command. The control is the same
command with a cache that holds both.
"""

import json
import shutil

from cluster import Cluster
from common import WORK_DIRECTORY, assert_control, assert_property
from readpath_support import publish_random_image

IMAGES = ("first", "second")
BLOCK_COUNT = 1280  # 80 MiB.


def run_warm_command(cluster, *options):
    """Return the exit code, and the cached_block_count of each image that the command reports."""
    result = cluster.run_command("image", "warm", *IMAGES, "--json", *options, check=False)
    return result.returncode, {entry["name"]: entry["cached_block_count"] for entry in json.loads(result.stdout)}


def run_check():
    cluster = Cluster(1, node_memory_mib=16)
    for image in IMAGES:
        publish_random_image(cluster, image, BLOCK_COUNT)
    cluster.start_daemons()
    for options in ((), ("--check",)):
        exit_code, _ = run_warm_command(cluster, *options)
        assert_control(exit_code == 0, f"with a large cache: {options=} {exit_code=}")

    cluster.stop_daemon("node", 0)
    shutil.rmtree(WORK_DIRECTORY / "node0")
    cluster.options["node"] = ["--disk", "100MiB"]
    cluster.start_daemon("node", 0)
    cluster.wait_until_ready()
    exit_code, reported_counts = run_warm_command(cluster)
    check_exit_code, actual_counts = run_warm_command(cluster, "--check")
    assert_control(check_exit_code == 1, f"both images fit the small cache: {actual_counts=}")
    message = f"image warm: {exit_code=} {reported_counts=}; the next --check: {actual_counts=} of {BLOCK_COUNT}"
    assert_property(exit_code == 1, message)
    return message
