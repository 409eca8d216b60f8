"""A node without a disk tier preloads a current version that fits into its memory.

Desktops have just read all of the previous version, and both do not fit. In the control, they have read nothing.
"""

from cluster import Cluster
from common import assert_control, assert_property, wait_until
from nbd_client import Client
from readpath_support import publish_random_image, read_blocks

BLOCK_COUNT = 96  # Three quarters of the node's memory.
PRELOAD_TIMEOUT_S = 25


def run_check():
    cluster = Cluster(1, node_memory_mib=8, has_prefetch=False)
    cluster.options["node"] = ["--disk", "0", "--preload"]
    cluster.start_daemons()

    def publish_and_preload(seed):
        publish_random_image(cluster, "image", BLOCK_COUNT, seed=seed)
        return wait_until(lambda: cluster.run_command("image", "warm", "--check", check=False).returncode == 0,
                          PRELOAD_TIMEOUT_S, 1)

    assert_control(publish_and_preload("first") and publish_and_preload("second"), "an unused version was not replaced")
    client = Client(cluster.create_desktop(0, "desktop"))
    assert_control(read_blocks(client, "second", range(BLOCK_COUNT), 20) == BLOCK_COUNT, "a read had no reply")
    assert_property(publish_and_preload("third"), f"preloading is incomplete after {PRELOAD_TIMEOUT_S} s")
    return "the new version was preloaded"
