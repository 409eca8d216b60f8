"""A guest starts on its writes after the previous guest has exited between an agent restart and its reconnection.

The agent has its own PID namespace, and there is no libvirt hook. In the control, the previous guest reconnects first.
"""

from common import assert_control, assert_property
from exited_hidden_tool_locks_desktop import start_hidden_cluster
from export_commands import VirtualMachine
from overlay_desktops import restart_agent


def can_start_next_guest(cluster, desktop, reconnects):
    path = cluster.create_desktop(0, desktop)
    machine = VirtualMachine(path)
    assert_control(machine.write_pattern(1), "the first guest's write failed")
    restart_agent(cluster)
    assert_control(not reconnects or machine.has_pattern(1), "the first guest did not reconnect")
    machine.kill_process()
    machine = VirtualMachine(path)
    has_write = machine.has_started and machine.has_pattern(1)
    machine.kill_process()
    return has_write


def run_check():
    cluster = start_hidden_cluster()
    assert_control(can_start_next_guest(cluster, "control", True), "no guest starts after one that had reconnected")
    assert_property(can_start_next_guest(cluster, "guest", False), "no guest starts, although no other client is alive")
    return "the next guest has the write"
