"""Daemons recover without a restart after the repository's symbolic link is redirected away from a hung mount.

The requests on that mount stay pending. In the control, they complete.
"""

from cluster import Cluster
from common import WORK_DIRECTORY, assert_control, assert_property, wait_until
from fault_file_system import FS_ALL
from nbd_client import Client
from readpath_support import count_correct_replies, publish_random_image, read_blocks, send_block_reads

LINK_PATH = WORK_DIRECTORY / "repository-link"
TIMEOUT_S = 20


def redirect_link(cluster, slot):
    new_link_path = WORK_DIRECTORY / "new-link"
    new_link_path.symlink_to(cluster.array.get_directory(slot))
    new_link_path.rename(LINK_PATH)


def is_cluster_ready(cluster):
    return cluster.run_command("status", check=False).returncode == 0


def run_check():
    cluster = Cluster(1, has_fuse_array=True, has_prefetch=False)
    cluster.repositories = {(role, 0): LINK_PATH for role in ("node", "agent")}
    redirect_link(cluster, 0)
    publish_random_image(cluster, "image", 64)
    cluster.start_daemons()
    client = Client(cluster.create_desktop(0, "desktop"))
    assert_control(read_blocks(client, "image", [0], TIMEOUT_S) == 1, "no reply before the mount hangs")
    for slot, completes_old_requests, assert_condition in ((0, True, assert_control), (1, False, assert_property)):
        cluster.array.set_fault(slot, hang_mask=FS_ALL)
        send_block_reads(client, [30 * (slot + 1)])
        assert_control(wait_until(lambda: not is_cluster_ready(cluster), 40, 1), "`status` passed with a hung mount")
        redirect_link(cluster, slot + 1)
        if completes_old_requests:
            cluster.array.clear_fault(slot)
        reply_count = count_correct_replies(client.receive_replies(TIMEOUT_S), "image")
        is_ready = wait_until(lambda: is_cluster_ready(cluster), TIMEOUT_S, 1)
        summary = f"{completes_old_requests=}: {reply_count=} of 1, and {is_ready=} within {TIMEOUT_S} s"
        assert_condition(reply_count == 1 and is_ready, summary)
    return summary
