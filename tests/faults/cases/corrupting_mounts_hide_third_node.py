"""A read fails only if no source delivers its block intact.

The mounts of two of three hosts return wrong bytes. They have the owner and the successor of some blocks, and one of
them runs the desktop. In the control, only that host's mount is faulty.
"""

from cluster import Cluster, get_array_slot
from common import assert_control, assert_property
from nbd_client import Client
from readpath_support import publish_random_image, read_blocks

BLOCK_COUNT = 30
READ_TIMEOUT_S = 90


def corrupt_mount(cluster, host):
    for role in ("node", "agent"):
        cluster.array.set_fault(get_array_slot(role, host), corrupt_permille=1000)


def run_check():
    cluster = Cluster(3, has_fuse_array=True, has_prefetch=False)
    publish_random_image(cluster, "image", 2 * BLOCK_COUNT)
    cluster.start_daemons()
    client = Client(cluster.create_desktop(0, "desktop"))
    corrupt_mount(cluster, 0)
    count = read_blocks(client, "image", range(BLOCK_COUNT), READ_TIMEOUT_S)
    assert_control(count == BLOCK_COUNT, f"with one faulty mount, {count} of {BLOCK_COUNT} reads succeeded")
    corrupt_mount(cluster, 1)
    count = read_blocks(client, "image", range(BLOCK_COUNT, 2 * BLOCK_COUNT), READ_TIMEOUT_S)
    assert_property(count == BLOCK_COUNT, f"{count} of {BLOCK_COUNT} reads succeeded, although host2 reads the array")
    return "the third node served the reads"
