"""An agent starts on a bind mount that is in place, also if a second line of /etc/fstab changes its options.

The source is on the file system of the mount point. In the control, /etc/fstab lacks the second line.
"""

import signal

from common import WORK_DIRECTORY, assert_control, assert_property, run_program, wait_until
from repository_operations import create_cluster

TABLE_PATH = WORK_DIRECTORY / "fstab"
SOURCE_DIRECTORY = WORK_DIRECTORY / "source"
MOUNT_POINT = WORK_DIRECTORY / "data"


def can_start_agent(cluster):
    cluster.start_daemon("agent", 0)
    agent = cluster.processes["agent", 0]
    wait_until(lambda: agent.poll() is not None or cluster.run_command("status", check=False).returncode == 0, 20)
    is_running = agent.poll() is None
    cluster.stop_daemon("agent", 0, signal.SIGTERM)
    return is_running


def run_check():
    SOURCE_DIRECTORY.mkdir()
    MOUNT_POINT.mkdir()
    bind_line = f"{SOURCE_DIRECTORY} {MOUNT_POINT} none bind 0 0\n"
    TABLE_PATH.write_text(bind_line)
    run_program("mount", "--bind", TABLE_PATH, "/etc/fstab")  # The case has a private mount namespace.
    run_program("mount", "--all")
    cluster = create_cluster(1)
    cluster.data_directories["agent", 0] = MOUNT_POINT / "agent"
    cluster.start_daemon("node", 0)
    assert_control(can_start_agent(cluster), "the agent refuses the bind mount")
    TABLE_PATH.write_text(f"{bind_line}none {MOUNT_POINT} none remount,bind,nodev 0 0\n")
    run_program("mount", "--all")
    assert_property(can_start_agent(cluster), "the agent refuses a data directory that is mounted")
    return "the agent starts"
