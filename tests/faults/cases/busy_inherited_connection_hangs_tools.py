"""A tool can open a desktop that has a pending order while another client writes to it.

The other connection was made by a process that has exited, as `nbd-client` does. Disk operations take 2 ms.
"""

import os
import signal
import time

from cluster import Cluster
from common import assert_control, assert_property, run_program
from nbd_client import FLAG_FUA, WRITE, Client
from overlay_desktops import start_cluster

TOOL_TIMEOUT_S = 20
QUEUE_DEPTH = 16


def start_writer(path, connector_exits):
    """Return the writer's process group."""
    pid = os.fork()
    if pid == 0:
        try:
            os.setpgid(0, 0)
            client = Client(path)
            if not connector_exits or os.fork() == 0:
                while True:
                    while len(client.pending) < QUEUE_DEPTH:
                        client.send_request(WRITE, client.next_cookie % 1000 * 512, 512, b"W" * 512, FLAG_FUA)
                    client.receive_reply()
        finally:
            os._exit(0)
    time.sleep(1)
    os.waitpid(pid, os.WNOHANG)
    return pid


def can_tool_read(cluster, desktop, connector_exits):
    path = cluster.create_desktop(0, desktop)
    cluster.run_desktop_command(0, "reset", desktop, "--label", desktop)
    process_group = start_writer(path, connector_exits)
    command = ["timeout", TOOL_TIMEOUT_S, "qemu-io", "-r", "-f", "raw", "-c", "read 0 512",
               f"nbd+unix:///?socket={path}"]
    assert_control(run_program(*command, check=False).returncode == 0, "the tool failed before the order")
    cluster.run_desktop_command(0, "reset", "--label", desktop, "--all-hosts")
    exit_code = run_program(*command, check=False).returncode
    os.killpg(process_group, signal.SIGKILL)
    return exit_code == 0


def run_check():
    cluster = Cluster(1)
    disk = cluster.mount_agent_disk(0)
    start_cluster(cluster)
    disk.set_fault(delay_us=2000)
    assert_control(can_tool_read(cluster, "control", False), "the tool failed beside a live connector")
    assert_property(can_tool_read(cluster, "guest", True), f"the tool's open hung for timeout_s={TOOL_TIMEOUT_S}")
    return "the tool opened the desktop"
