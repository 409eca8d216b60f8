"""A node frees a superseded version to preload the current one, also if another image has a bad map block.

The node's disk holds only one version. In the control, every map is readable.
"""

import errno

from common import BLOCK_SIZE, MIB, assert_control, assert_property, wait_until
from history_cluster import RecordedCluster

NODE_OPTIONS = ("--memory", "8MiB", "--disk", "128MiB")
IMAGE_SIZE = 104 * MIB
PRELOAD_TIMEOUT_S = 40


def run_scenario(name, has_bad_block):
    """Return whether the second version was preloaded."""
    with RecordedCluster(name, 1, 0, node_options=NODE_OPTIONS) as cluster:
        def is_preloaded():
            return cluster.run_command("image", "warm", "image", "--check", check=False).returncode == 0

        cluster.publish_image(BLOCK_SIZE, 2, "damaged")
        if has_bad_block:
            cluster.array.set_bad_block(next(cluster.repository.glob("*.map")).name, 0, errno.EIO)
        cluster.publish_image(IMAGE_SIZE, 1)
        cluster.start_daemons()
        assert_control(wait_until(is_preloaded, PRELOAD_TIMEOUT_S, 1), "the first version was not preloaded")
        cluster.publish_image(IMAGE_SIZE, 2)
        return wait_until(is_preloaded, PRELOAD_TIMEOUT_S, 1)


def run_check():
    assert_control(run_scenario("control", False), "without a bad block, the second version was not preloaded")
    assert_property(run_scenario("trigger", True), f"the second version was not preloaded within {PRELOAD_TIMEOUT_S} s")
    return "the second version was preloaded"
