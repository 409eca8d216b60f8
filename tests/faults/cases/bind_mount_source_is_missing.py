"""An agent does not start without the source of a bind mount in /etc/fstab, such as a ZFS dataset.

systemd's sandbox binds the mount point to itself. In the control, the source is an empty directory.
"""

import signal

from common import WORK_DIRECTORY, assert_control, assert_property, run_program, wait_until
from overlay_desktops import DATA_DIRECTORY, start_cluster

TABLE_PATH = WORK_DIRECTORY / "fstab"
POOL_DIRECTORY = WORK_DIRECTORY / "pool"


def can_start_agent(cluster, source):
    TABLE_PATH.write_text(f"{source} {DATA_DIRECTORY} none bind,nofail 0 0\n")
    cluster.start_daemon("agent", 0)
    agent = cluster.processes["agent", 0]
    wait_until(lambda: agent.poll() is not None or cluster.run_command("status", check=False).returncode == 0, 20)
    is_running = agent.poll() is None
    cluster.stop_daemon("agent", 0, signal.SIGTERM)
    return is_running


def run_check():
    TABLE_PATH.touch()
    POOL_DIRECTORY.mkdir()
    run_program("mount", "--bind", TABLE_PATH, "/etc/fstab")  # The case has a private mount namespace.
    cluster = start_cluster()
    cluster.stop_daemon("agent", 0, signal.SIGTERM)
    run_program("mount", "--rbind", DATA_DIRECTORY, DATA_DIRECTORY)  # Like StateDirectory= or ReadWritePaths=.
    assert_control(not can_start_agent(cluster, POOL_DIRECTORY), "the agent starts although the source differs")
    assert_property(not can_start_agent(cluster, POOL_DIRECTORY / "bootcache"),
                    "the agent starts although the source does not exist")
    return "the agent does not start"
