"""A write that precedes NBD_CMD_DISC never replaces a later, acknowledged write of another open connection.

The agent's PID namespace hides the client, which has two connections and has not written before. Disk operations take
50 ms. A read-only tool exits during the client's first write.
"""

import subprocess
import time

from cluster import BINARY, Cluster
from common import SECTOR_SIZE, WORK_DIRECTORY, assert_control, assert_property
from nbd_client import WRITE, Client
from overlay_desktops import start_cluster

DISCONNECT = 2
DELAYS_S = (0.04, 0.05, 0.06, 0.07)
OLD_PAYLOAD = b"O" * SECTOR_SIZE
NEW_PAYLOAD = b"N" * SECTOR_SIZE
TOOL_SCRIPT = "import sys; from nbd_client import Client; client = Client(sys.argv[1]); print(flush=True); input()"


def is_later_write_replaced(cluster, disk, desktop, has_tool, delay_s):
    path = cluster.create_desktop(0, desktop)
    closed_client, client = Client(path), Client(path)
    if has_tool:
        tool = subprocess.Popen(["/usr/bin/python3", "-c", TOOL_SCRIPT, path], stdin=subprocess.PIPE,
                                stdout=subprocess.PIPE)
        tool.stdout.readline()
    with disk.inject_fault(delay_us=50000):
        closed_client.send_request(WRITE, 0, SECTOR_SIZE, OLD_PAYLOAD)
        time.sleep(0.01)
        if has_tool:
            tool.kill()
            tool.wait()
        time.sleep(0.01)
        closed_client.send_request(WRITE, SECTOR_SIZE, SECTOR_SIZE, OLD_PAYLOAD)
        closed_client.send_request(DISCONNECT)
        closed_client.close()
        time.sleep(delay_s)
        assert_control(client.write_bytes(SECTOR_SIZE, NEW_PAYLOAD) == 0, "the later write failed")
        time.sleep(1)
    return client.read_bytes(SECTOR_SIZE, SECTOR_SIZE) != NEW_PAYLOAD


def run_check():
    cluster = Cluster(1)
    wrapper_path = WORK_DIRECTORY / "hidden-agent"
    wrapper_path.write_text(f'#!/bin/sh\nexec unshare --pid --fork --kill-child --mount-proc {BINARY} "$@"\n')
    wrapper_path.chmod(0o755)
    cluster.binaries["agent", 0] = wrapper_path
    disk = cluster.mount_agent_disk(0)
    start_cluster(cluster)
    counts = {}
    for has_tool in (False, True):
        counts[has_tool] = sum(is_later_write_replaced(cluster, disk, f"guest{int(has_tool)}-{index}", has_tool, delay_s)
                               for index, delay_s in enumerate(DELAYS_S))
    assert_control(counts[False] == 0, "a write was replaced without a tool")
    assert_property(counts[True] == 0, f"{counts[True]} of {len(DELAYS_S)} acknowledged writes were replaced")
    return "no write was replaced"
