"""A tool can open a desktop that has a pending order while another client still has it open.

The other connection was made by a process that has exited, as `nbd-client` does after it passes its socket to the
kernel. The order must wait for that connection, and the tool must not.
"""

import os
import time

from common import assert_control, assert_property, run_program
from nbd_client import Client
from overlay_desktops import start_cluster

TOOL_TIMEOUT_S = 20


def hold_connection(path, connector_exits):
    pid = os.fork()
    if pid == 0:
        client = Client(path)
        if not connector_exits or os.fork() == 0:
            time.sleep(200)
            client.close()
        os._exit(0)
    time.sleep(1)
    os.waitpid(pid, os.WNOHANG)


def can_tool_read(cluster, desktop, connector_exits):
    path = cluster.create_desktop(0, desktop)
    cluster.run_desktop_command(0, "reset", desktop, "--label", desktop)
    hold_connection(path, connector_exits)
    command = ["timeout", TOOL_TIMEOUT_S, "qemu-io", "-r", "-f", "raw", "-c", "read 0 512",
               f"nbd+unix:///?socket={path}"]
    assert_control(run_program(*command, check=False).returncode == 0, "the tool failed before the order")
    cluster.run_desktop_command(0, "reset", "--label", desktop, "--all-hosts")
    return run_program(*command, check=False).returncode == 0


def run_check():
    cluster = start_cluster()
    assert_control(can_tool_read(cluster, "control", False), "the tool failed beside a live connector")
    assert_property(can_tool_read(cluster, "guest", True), f"the tool's open hung for timeout_s={TOOL_TIMEOUT_S}")
    return "the tool opened the desktop"
