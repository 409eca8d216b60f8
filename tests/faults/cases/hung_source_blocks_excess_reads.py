"""A hung --no-copy source holds up no other image, also after the array has paused for 3 s.

Desktops of the hung source have more than 128 reads pending. A desktop of another image has 32 reads of 512 KiB
pending when the array pauses.
"""

import os
import time

from cluster import Cluster
from common import BLOCK_SIZE, KIB, MIB, assert_control, assert_property
from fault_file_system import FS_READ, FaultFileSystem
from nbd_client import READ, Client
from sectors import get_image_bytes

DESKTOP_COUNT = 20
READ_COUNT = 32
READ_LENGTH = 512 * KIB
PAUSE_DURATION_S = 3
READ_TIMEOUT_S = int(os.environ.get("READ_TIMEOUT_S", 15))


def count_pending_reads(cluster, client, offset, has_pause):
    """Return how many of READ_COUNT uncached reads have no reply READ_TIMEOUT_S after the pause."""
    if has_pause:
        cluster.array.set_fault(hang_mask=FS_READ)
    for index in range(READ_COUNT):
        client.send_request(READ, offset + index * READ_LENGTH, READ_LENGTH)
    if has_pause:
        time.sleep(PAUSE_DURATION_S)
        cluster.array.clear_fault()
    for reply in client.receive_replies(READ_TIMEOUT_S):
        assert_property(reply.data == get_image_bytes(reply.offset, READ_LENGTH), f"wrong bytes at {reply.offset}")
    return len(client.pending)


def run_check():
    cluster = Cluster(1, has_fuse_array=True, node_memory_mib=512, agent_memory_mib=512, has_prefetch=False)
    cluster.publish_image(48 * MIB)
    external = FaultFileSystem("external")
    (external.backing_directory / "snapshot").write_bytes(os.urandom(48 * MIB))
    source_path = external.get_directory() / "snapshot"
    cluster.run_command("image", "publish", "external", source_path, "--no-copy", "--format", "raw")
    cluster.start_daemons()
    reader = Client(cluster.create_desktop(0, "reader"))
    clients = [Client(cluster.create_desktop(0, f"external{index}", "external")) for index in range(DESKTOP_COUNT)]
    clients[0].read_bytes(0, 4 * KIB)
    assert_control(count_pending_reads(cluster, reader, 0, True) == 0, "reads are pending without the hung source")
    with external.inject_fault(hang_mask=FS_READ):
        for index in range(DESKTOP_COUNT * READ_COUNT):
            clients[index % DESKTOP_COUNT].send_request(READ, (index + 1) * BLOCK_SIZE, 4 * KIB)
        time.sleep(6)
        assert_control(count_pending_reads(cluster, reader, 16 * MIB, False) == 0, "reads are pending without a pause")
        pending_count = count_pending_reads(cluster, reader, 32 * MIB, True)
    reader.receive_replies(READ_TIMEOUT_S)
    message = (f"{pending_count} of {READ_COUNT} reads of another image are pending {READ_TIMEOUT_S} s after the "
               f"pause, and {len(reader.pending)} after the source has recovered")
    assert_property(pending_count == 0, message)
    return message
