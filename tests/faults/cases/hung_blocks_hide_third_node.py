"""A read is answered by a third node if its block hangs on the desktop's host and on one other.

The mounts of those two hosts still answer the 4 KiB reads that probe a block. In the control, only the mount of the
desktop's host is faulty.
"""

import time

from cluster import Cluster, get_array_slot
from common import assert_control, assert_property
from fault_file_system import FS_BLOCK_READ
from nbd_client import Client
from readpath_support import publish_random_image, read_blocks

BLOCK_COUNT = 24
READ_TIMEOUT_S = 40


def hang_block_reads(cluster, host):
    for role in ("node", "agent"):
        cluster.array.set_fault(get_array_slot(role, host), hang_mask=FS_BLOCK_READ)


def run_check():
    cluster = Cluster(3, has_fuse_array=True, has_prefetch=False)
    publish_random_image(cluster, "image", 2 * BLOCK_COUNT)
    cluster.start_daemons()
    client = Client(cluster.create_desktop(0, "desktop"))
    hang_block_reads(cluster, 0)
    count = read_blocks(client, "image", range(BLOCK_COUNT), READ_TIMEOUT_S)
    assert_control(count == BLOCK_COUNT, f"with one faulty mount, {count} of {BLOCK_COUNT} reads were answered")
    hang_block_reads(cluster, 1)
    start_time = time.monotonic()
    count = read_blocks(client, "image", range(BLOCK_COUNT, 2 * BLOCK_COUNT), READ_TIMEOUT_S)
    assert_property(count == BLOCK_COUNT, f"{count} of {BLOCK_COUNT} reads were answered, although host2 reads the array")
    return f"the third node served the reads within {time.monotonic() - start_time:.1f} s"
