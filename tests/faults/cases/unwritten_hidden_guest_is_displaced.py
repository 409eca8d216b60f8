"""A guest that has never written keeps its disk if a second QEMU starts between an agent restart and its reconnection.

The agent has its own PID namespace, and there is no libvirt hook. In the control, the first guest has written.
"""

from common import assert_control, assert_property
from exited_hidden_tool_locks_desktop import start_hidden_cluster
from export_commands import VirtualMachine
from overlay_desktops import restart_agent


def keeps_disk(cluster, desktop, writes_first):
    path = cluster.create_desktop(0, desktop)
    machine = VirtualMachine(path)
    assert_control(machine.has_started and (not writes_first or machine.write_pattern(1)), "the first guest failed")
    restart_agent(cluster)
    second_machine = VirtualMachine(path)
    if second_machine.has_started:
        second_machine.write_pattern(2)
    second_machine.kill_process()
    can_write = machine.write_pattern(3)
    machine.kill_process()
    return can_write


def run_check():
    cluster = start_hidden_cluster()
    assert_control(keeps_disk(cluster, "control", True), "a guest that had written lost its disk")
    assert_property(keeps_disk(cluster, "guest", False), "the second QEMU displaced the first guest")
    return "the first guest kept its disk"
