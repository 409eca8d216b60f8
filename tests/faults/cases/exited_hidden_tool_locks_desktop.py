"""A guest starts on its writes after a tool that was connected during an agent restart has exited.

The agent has its own PID namespace, and there is no libvirt hook.
"""

import subprocess

from cluster import BINARY, Cluster
from common import WORK_DIRECTORY, assert_control, assert_property
from export_commands import VirtualMachine
from overlay_desktops import restart_agent, start_cluster


def can_start_guest(cluster, path, is_connected_at_restart):
    command = ["qemu-io", "--read-only", "-f", "raw", f"nbd+unix:///?socket={path}"]
    tool = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert_control(tool.stdout.read(8) == b"qemu-io>", "the tool cannot open the disk")
    if not is_connected_at_restart:
        tool.communicate()
        cluster.wait_until_ready()
    restart_agent(cluster)
    if is_connected_at_restart:
        tool.communicate()
    machine = VirtualMachine(path)
    has_write = machine.has_started and machine.has_pattern(1) and machine.write_pattern(1)
    machine.kill_process()
    return has_write


def start_hidden_cluster():
    cluster = Cluster(1)
    wrapper = WORK_DIRECTORY / "bootcache-in-pid-namespace"
    wrapper.write_text(f'#!/bin/sh\nexec unshare --pid --fork --kill-child --mount-proc "{BINARY}" "$@"\n')
    wrapper.chmod(0o755)
    cluster.binaries["agent", 0] = wrapper
    return start_cluster(cluster)


def run_check():
    cluster = start_hidden_cluster()
    path = cluster.create_desktop(0, "desktop")
    machine = VirtualMachine(path)
    assert_control(machine.write_pattern(1), "the first guest's write failed")
    machine.kill_process()
    assert_control(can_start_guest(cluster, path, False), "a guest fails after a tool that exited before the restart")
    has_started = can_start_guest(cluster, path, True)
    assert_property(has_started, "no guest starts, although no other client is alive")
    return "the guest has its write"
