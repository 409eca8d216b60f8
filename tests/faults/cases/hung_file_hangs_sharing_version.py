"""A hung data file of one version does not hang the reads of an intact version that has some of the same blocks.

Reads of version 1's data file hang, and 15 desktops wait for it. A new desktop then reads version 2, whose files are
readable. The control is its read of the blocks that version 1 does not have.
"""

import shutil
import time

from cluster import REPOSITORY, Cluster
from common import MIB, assert_control, assert_property, run_program
from fault_file_system import FS_READ, FaultFileSystem
from history_cluster import compute_fingerprint, list_data_blocks
from nbd_client import Client
from readpath_support import send_block_reads

HOST_COUNT = 4
DESKTOP_COUNT = 15
QUEUE_DEPTH = 32
BOOT_INTERVAL_S = 1
BOOT_DELAY_S = 5
TIMEOUT_S = 75


def count_unanswered_reads(client, block_indexes):
    send_block_reads(client, block_indexes)
    return len(block_indexes) - sum(not reply.error for reply in client.receive_replies(TIMEOUT_S))


def run_check():
    cluster = Cluster(HOST_COUNT, node_memory_mib=512, agent_memory_mib=256, has_prefetch=False)
    cluster.publish_image(64 * MIB, 1)
    data_file = next(REPOSITORY.glob("*.raw"))
    volume = FaultFileSystem("volume")
    shutil.copy(data_file, volume.backing_directory / "data")
    run_program("mount", "--bind", volume.get_directory() / "data", data_file)
    cluster.publish_image(64 * MIB, 2)
    cluster.run_command("image", "promote", "image@1")
    with volume.inject_fault(hang_mask=FS_READ):
        cluster.start_daemons()
        clients = [Client(cluster.create_desktop(1 + index % 3, f"old{index}")) for index in range(DESKTOP_COUNT)]
        for index, client in enumerate(clients):
            send_block_reads(client, range(index * QUEUE_DEPTH, (index + 1) * QUEUE_DEPTH))
            time.sleep(BOOT_INTERVAL_S)
        time.sleep(BOOT_DELAY_S)
        cluster.run_command("image", "promote", "image@2")
        client = Client(cluster.create_desktop(0, "new"))
        block_indexes = list_data_blocks(0, 480)[::9]
        shared_indexes = [i for i in block_indexes if compute_fingerprint(i, 1) == compute_fingerprint(i, 2)]
        other_indexes = sorted(set(block_indexes) - set(shared_indexes))
        assert_control(count_unanswered_reads(client, other_indexes) == 0, "unshared blocks are unanswered")
        start_time = time.monotonic()
        unanswered_count = count_unanswered_reads(client, shared_indexes)
    message = (f"{unanswered_count} of {len(shared_indexes)} reads of the intact version are unanswered after "
               f"{time.monotonic() - start_time:.0f} s")
    assert_property(unanswered_count == 0, message)
    return message
