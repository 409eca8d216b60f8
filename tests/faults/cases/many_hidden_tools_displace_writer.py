"""A hidden client keeps its disk across an agent restart, however many hidden tools were connected beside it.

A reset precedes its reconnection. Each tool is a process of its own, and the control has two of them.
"""

import os
import signal

from common import assert_control, assert_property
from exited_hidden_tool_locks_desktop import start_hidden_cluster
from nbd_client import Client
from overlay_desktops import read_outcome, restart_agent, write_payload


def connect_tools(path, tool_count):
    """Return the pids of `tool_count` processes, once each has a connection."""
    read_descriptor, write_descriptor = os.pipe()
    pids = []
    for _ in range(tool_count):
        pids.append(os.fork())
        if pids[-1] == 0:
            try:
                with Client(path).socket:
                    os.write(write_descriptor, b"1")
                    signal.pause()
            finally:
                os.write(write_descriptor, b"0")
                os._exit(1)
    assert_control(all(os.read(read_descriptor, 1) == b"1" for _ in pids), "a tool cannot open the disk")
    return pids


def read_after_reset(cluster, tool_count):
    desktop = f"tools-{tool_count}"
    path = cluster.create_desktop(0, desktop)
    client = write_payload(path)
    pids = connect_tools(path, tool_count)
    restart_agent(cluster)
    client.close()
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
    for _ in range(2):
        cluster.run_desktop_command(0, "reset", desktop, check=False)
    return read_outcome(path)


def run_check():
    cluster = start_hidden_cluster()
    for tool_count, assert_condition in ((2, assert_control), (256, assert_property)):
        outcome = read_after_reset(cluster, tool_count)
        summary = f"beside {tool_count=} tools, the client got {outcome}"
        assert_condition(outcome == "written bytes", summary)
    return summary
