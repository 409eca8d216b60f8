"""Nodes preload an intact version, also if the read of an equal block of a removed version hangs.

The control has no hung block.
"""

import time

from common import BLOCK_SIZE, MIB, assert_control, assert_property, wait_until
from history_cluster import RecordedCluster
from hung_block_stops_warm_of_next_version import BLOCK_INDEX

PRELOAD_TIMEOUT_S = 25


def run_scenario(name, has_hung_block):
    with RecordedCluster(name, 1, 0, 2000, ["--memory=256MiB"]) as cluster:
        cluster.publish_image(16 * MIB, 1)
        if has_hung_block:
            cluster.array.set_bad_block(next(cluster.repository.glob("*.raw")).name, BLOCK_INDEX * BLOCK_SIZE, 0)
        cluster.start_daemons()
        time.sleep(10)
        cluster.publish_image(16 * MIB, 2)
        cluster.run_command("image", "remove", "image@1")
        return wait_until(lambda: cluster.run_command("image", "warm", "--check", check=False).returncode == 0,
                          PRELOAD_TIMEOUT_S, 1)


def run_check():
    assert_control(run_scenario("control", False), "without a hung block, preloading is incomplete")
    assert_property(run_scenario("trigger", True), f"preloading is incomplete after {PRELOAD_TIMEOUT_S} s")
    return "the second version was preloaded"
