"""A read fails only if no source delivers its block intact, also if that source ranks after the third node.

The mounts of four of five hosts return wrong bytes, and one of those hosts runs the desktop. In the control, only two
mounts are faulty.
"""

from cluster import Cluster
from common import assert_control, assert_property
from corrupting_mounts_hide_third_node import BLOCK_COUNT, READ_TIMEOUT_S, corrupt_mount
from nbd_client import Client
from readpath_support import publish_random_image, read_blocks


def run_check():
    cluster = Cluster(5, has_fuse_array=True, has_prefetch=False)
    publish_random_image(cluster, "image", 2 * BLOCK_COUNT)
    cluster.start_daemons()
    client = Client(cluster.create_desktop(0, "desktop"))
    for host in (0, 1):
        corrupt_mount(cluster, host)
    count = read_blocks(client, "image", range(BLOCK_COUNT), READ_TIMEOUT_S)
    assert_control(count == BLOCK_COUNT, f"with two faulty mounts, {count} of {BLOCK_COUNT} reads succeeded")
    for host in (2, 3):
        corrupt_mount(cluster, host)
    count = read_blocks(client, "image", range(BLOCK_COUNT, 2 * BLOCK_COUNT), READ_TIMEOUT_S)
    assert_property(count == BLOCK_COUNT, f"{count} of {BLOCK_COUNT} reads succeeded, although host4 reads the array")
    return "the fifth node served the reads"
