"""Publishing the same content again repairs a version, and a hung --no-copy source delays no other one.

A desktop waits for one block of a hung --no-copy source. The operator publishes the same bytes again, as a copy in
the repository. The waiting read must complete, and a new boot of the new version must read that block. The control is
the new boot's read of blocks that nobody requested during the hang.
"""

import time

from cluster import Cluster
from common import assert_control, assert_property
from fault_file_system import FS_READ, FaultFileSystem
from nbd_client import Client
from readpath_support import count_correct_replies, publish_random_image, read_blocks, send_block_reads

BLOCK_COUNT = 64
AWAITED_BLOCK_INDEX = 10
CONTROL_BLOCK_INDEXES = range(20, 30)
HANG_DURATION_S = 12  # The agent has asked every node, and the source itself, by then.
TIMEOUT_S = 12


def run_check():
    cluster = Cluster(3, has_prefetch=False)
    share = FaultFileSystem("share")
    publish_random_image(cluster, "image", BLOCK_COUNT, "--no-copy", source=share.get_directory() / "snapshot")
    cluster.start_daemons()
    old_client = Client(cluster.create_desktop(0, "old"))
    assert_control(read_blocks(old_client, "image", [0], TIMEOUT_S) == 1, "no reply without a fault")

    with share.inject_fault(hang_mask=FS_READ):
        send_block_reads(old_client, [AWAITED_BLOCK_INDEX])
        time.sleep(HANG_DURATION_S)
        version = publish_random_image(cluster, "image", BLOCK_COUNT)["version"]
        new_client = Client(cluster.create_desktop(0, "new", f"image@{version}"))
        reply_count = read_blocks(new_client, "image", CONTROL_BLOCK_INDEXES, TIMEOUT_S)
        assert_control(reply_count == len(CONTROL_BLOCK_INDEXES), f"other blocks of {version=}: {reply_count=}")
        new_reply_count = read_blocks(new_client, "image", [AWAITED_BLOCK_INDEX], TIMEOUT_S)
        old_reply_count = count_correct_replies(old_client.receive_replies(1), "image")
    message = (
        f"within {TIMEOUT_S} s after the publish of the intact {version=}, block_index={AWAITED_BLOCK_INDEX} had "
        f"{new_reply_count=} for a new boot and {old_reply_count=} for the waiting desktop"
    )
    assert_property(new_reply_count == old_reply_count == 1, message)
    return message
