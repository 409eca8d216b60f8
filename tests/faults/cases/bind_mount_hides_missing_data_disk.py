"""An agent does not start without its data disk, also if systemd's sandbox binds the mount point to itself."""

import signal

from common import MIB, WORK_DIRECTORY, assert_control, assert_property, mount_tmpfs, run_program, wait_until
from overlay_desktops import DATA_DIRECTORY, start_cluster

TABLE_PATH = WORK_DIRECTORY / "fstab"
SOURCE_DIRECTORY = WORK_DIRECTORY / "source"


def can_start_agent(cluster, type_and_options):
    TABLE_PATH.write_text(f"{SOURCE_DIRECTORY} {DATA_DIRECTORY} {type_and_options} 0 0\n")
    cluster.start_daemon("agent", 0)
    agent = cluster.processes["agent", 0]
    wait_until(lambda: agent.poll() is not None or cluster.run_command("status", check=False).returncode == 0, 20)
    is_running = agent.poll() is None
    cluster.stop_daemon("agent", 0, signal.SIGTERM)
    return is_running


def run_check():
    TABLE_PATH.touch()
    run_program("mount", "--bind", TABLE_PATH, "/etc/fstab")  # The case has a private mount namespace.
    cluster = start_cluster()
    cluster.stop_daemon("agent", 0, signal.SIGTERM)
    assert_control(not can_start_agent(cluster, "tmpfs nofail"), "the agent starts without any mount")
    run_program("mount", "--rbind", DATA_DIRECTORY, DATA_DIRECTORY)  # Like ReadWritePaths=.
    SOURCE_DIRECTORY.mkdir()
    run_program("mount", "--bind", DATA_DIRECTORY, SOURCE_DIRECTORY)  # Both paths now name one directory.
    assert_control(can_start_agent(cluster, "none bind"), "the agent refuses a bind mount that /etc/fstab lists")
    assert_property(not can_start_agent(cluster, "tmpfs nofail"), "the agent starts without its data disk")
    mount_tmpfs(DATA_DIRECTORY, 64 * MIB).chmod(0o750)
    assert_control(can_start_agent(cluster, "tmpfs nofail"), "the agent refuses its mounted data disk")
    return "the agent starts only with its data disk"
