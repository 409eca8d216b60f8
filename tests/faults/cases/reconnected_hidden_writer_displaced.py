"""A hidden client that has written keeps its disk across an agent restart, also if it had reconnected before.

A second QEMU starts before the client is back. In the control, the client keeps its first connection.
"""

from common import assert_control, assert_property
from exited_hidden_tool_locks_desktop import start_hidden_cluster
from export_commands import VirtualMachine
from nbd_client import Client
from overlay_desktops import read_outcome, restart_agent, write_payload


def read_after_second_guest(cluster, desktop, reconnects):
    path = cluster.create_desktop(0, desktop)
    client = write_payload(path)
    if reconnects:
        client.close()
        client = Client(path)
    restart_agent(cluster)
    client.close()
    machine = VirtualMachine(path)
    if machine.has_started:
        machine.write_pattern(1)
    machine.kill_process()
    return read_outcome(path)


def run_check():
    cluster = start_hidden_cluster()
    outcome = read_after_second_guest(cluster, "connected", False)
    assert_control(outcome == "written bytes", f"without a reconnection, the client got {outcome}")
    outcome = read_after_second_guest(cluster, "reconnected", True)
    summary = f"after a reconnection and an agent restart, the client got {outcome}"
    assert_property(outcome == "written bytes", summary)
    return summary
