"""A hung --no-copy source delays another image by at most 3 s for each block that they share.

Desktops of the hung source have more than 128 reads pending. A desktop of another image reads 8 MiB of the same
blocks, and 8 MiB that only its own image has.
"""

import os
import time

from cluster import Cluster
from common import BLOCK_SIZE, KIB, MIB, assert_control, assert_property
from fault_file_system import FS_READ, FaultFileSystem
from nbd_client import READ, Client
from sectors import get_image_bytes

DESKTOP_COUNT = int(os.environ.get("DESKTOP_COUNT", 20))
READ_COUNT = 32
READ_LENGTH = 512 * KIB
SHARED_LENGTH = 8 * MIB
READ_TIMEOUT_S = int(os.environ.get("READ_TIMEOUT_S", 25))


def run_check():
    cluster = Cluster(1, node_memory_mib=512, agent_memory_mib=512, has_prefetch=False)
    cluster.publish_image(32 * MIB)
    external = FaultFileSystem("external")
    (external.backing_directory / "snapshot").write_bytes(get_image_bytes(0, SHARED_LENGTH) + os.urandom(40 * MIB))
    source_path = external.get_directory() / "snapshot"
    cluster.run_command("image", "publish", "external", source_path, "--no-copy", "--format", "raw")
    cluster.start_daemons()
    reader = Client(cluster.create_desktop(0, "reader"))
    clients = [Client(cluster.create_desktop(0, f"external{index}", "external")) for index in range(DESKTOP_COUNT)]
    clients[0].read_bytes(0, 4 * KIB)
    with external.inject_fault(hang_mask=FS_READ):
        for index in range(DESKTOP_COUNT * READ_COUNT):
            clients[index % DESKTOP_COUNT].send_request(READ, (index + 1) * BLOCK_SIZE, 4 * KIB)
        time.sleep(0.5)
        for index in range(READ_COUNT):
            reader.send_request(READ, index * READ_LENGTH, READ_LENGTH)
        for reply in reader.receive_replies(READ_TIMEOUT_S):
            assert_property(reply.data == get_image_bytes(reply.offset, READ_LENGTH), f"wrong bytes at {reply.offset}")
        unshared_count = sum(reply.offset >= SHARED_LENGTH for reply in reader.pending.values())
        pending_count = len(reader.pending)
    reader.receive_replies(READ_TIMEOUT_S)
    assert_control(not reader.pending, "reads are pending after the source has recovered")
    message = (f"{pending_count} of {READ_COUNT} reads of another image are pending after {READ_TIMEOUT_S} s, of which "
               f"{unshared_count} share no block with the hung source")
    assert_property(pending_count == 0, message)
    return message
