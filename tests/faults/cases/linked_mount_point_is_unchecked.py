"""An agent does not start without a data disk that /etc/fstab lists.

The trigger is that the entry's mount point has a symbolic link, and the data directory does not use that link.
In the control, the entry has the real path.
"""

import signal

from common import WORK_DIRECTORY, assert_control, assert_property, run_program, wait_until
from repository_operations import create_cluster

TABLE_PATH = WORK_DIRECTORY / "fstab"
MOUNT_POINT = WORK_DIRECTORY / "data"
LINK_PATH = WORK_DIRECTORY / "link"


def can_start_agent(cluster, listed_path):
    TABLE_PATH.write_text(f"tmpfs {listed_path} tmpfs nofail 0 0\n")
    cluster.start_daemon("agent", 0)
    agent = cluster.processes["agent", 0]
    wait_until(lambda: agent.poll() is not None or cluster.run_command("status", check=False).returncode == 0, 20)
    is_running = agent.poll() is None
    cluster.stop_daemon("agent", 0, signal.SIGTERM)
    return is_running


def run_check():
    MOUNT_POINT.mkdir()
    LINK_PATH.symlink_to(MOUNT_POINT)
    TABLE_PATH.touch()
    run_program("mount", "--bind", TABLE_PATH, "/etc/fstab")  # The case has a private mount namespace.
    cluster = create_cluster(1)
    cluster.data_directories["agent", 0] = MOUNT_POINT
    cluster.start_daemon("node", 0)
    assert_control(not can_start_agent(cluster, MOUNT_POINT), "the agent starts without its disk")
    has_started = can_start_agent(cluster, LINK_PATH)
    run_program("mount", "--all")
    assert_control(MOUNT_POINT.is_mount(), "the entry does not mount the data directory")
    assert_property(not has_started, "the agent starts without the disk that /etc/fstab lists through a link")
    assert_property(can_start_agent(cluster, LINK_PATH), "the agent does not start with its disk")
    return "the agent waits for its disk"
