"""An agent reads its boot set without a node or the array, from whichever source has a block first.

The agent restarts during an array outage, before its node. Its local disk pauses for 2 s during one read of a boot set
block. That read must complete after the pause. The controls are reads of other blocks before and after the pause.
"""

import signal
import time

from cluster import Cluster
from common import BLOCK_SIZE, WORK_DIRECTORY, assert_control, assert_property, wait_until
from fault_file_system import FS_ALL, FS_READ
from nbd_client import Client, connect_with_retries
from readpath_support import count_correct_replies, publish_random_image, read_blocks, send_block_reads

BLOCK_COUNT = 512  # Four times the agent's memory, so the last blocks are only on its disk.
PAUSE_DURATION_S = 2
TIMEOUT_S = 12


def run_check():
    cluster = Cluster(1, has_fuse_array=True, agent_memory_mib=8)
    cluster.options["agent"] = ["--preload", "--no-readahead"]
    disk = cluster.mount_agent_disk(0)
    publish_random_image(cluster, "image", BLOCK_COUNT)
    trace = WORK_DIRECTORY / "trace.csv"
    trace.write_text(f"issue_us,complete_us,op,offset,length\n0,1,read,0,{BLOCK_COUNT * BLOCK_SIZE}\n")
    cluster.run_command("image", "profile", "image", "--trace", trace)
    cluster.start_daemons()
    is_warm = wait_until(lambda: cluster.run_command("image", "warm", "image", check=False).returncode == 0, 30)
    assert_control(is_warm, "image warm failed")
    socket_path = cluster.create_desktop(0, "desktop")
    assert_control(read_blocks(Client(socket_path), "image", [0], TIMEOUT_S) == 1, "no reply without a fault")

    cluster.stop_daemon("node", 0)
    cluster.array.set_fault(hang_mask=FS_ALL)
    cluster.restart_daemon("agent", 0, signal.SIGTERM)
    client = connect_with_retries(socket_path, TIMEOUT_S)
    assert_control(client and read_blocks(client, "image", [300], TIMEOUT_S) == 1, "no reply before the pause")
    with disk.inject_fault(hang_mask=FS_READ):
        send_block_reads(client, [400])
        time.sleep(PAUSE_DURATION_S)
    assert_control(read_blocks(Client(socket_path), "image", [500], TIMEOUT_S) == 1, "no reply after the pause")
    reply_count = count_correct_replies(client.receive_replies(TIMEOUT_S), "image")
    message = f"a block on the local disk had {reply_count=} within {TIMEOUT_S} s after a pause of {PAUSE_DURATION_S} s"
    assert_property(reply_count == 1, message)
    return message
