"""A guest reconnects after an agent restart, also if hidepid hides it and a tool reconnects first."""

import subprocess

from cluster import BINARY, Cluster
from common import MIB, WORK_DIRECTORY, assert_control, assert_property
from export_commands import VirtualMachine
from overlay_desktops import restart_agent


def start_tool(path):
    options = f"driver=nbd,server.type=unix,server.path={path},reconnect-delay=5"
    command = ["qemu-io", "--read-only", "--image-opts", options]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)


def read_sector(tool):
    """Return whether the tool's read succeeds."""
    tool.stdin.write(b"read 0 512\n")
    line = next((line for line in tool.stdout if b"read " in line), b"")
    return b"read 512/512" in line


def run_check():
    cluster = Cluster(1)
    cluster.publish_image(8 * MIB)
    # Like ProtectProc=invisible: the agent has another group and no capabilities.
    wrapper = WORK_DIRECTORY / "bootcache-with-hidepid"
    script = ("mount -t proc -o hidepid=2 proc /proc && "
              'exec setpriv --regid=1 --clear-groups --bounding-set=-all --inh-caps=-all "$0" "$@"')
    wrapper.write_text(f"#!/bin/sh\nexec unshare --mount sh -c '{script}' {BINARY} \"$@\"\n")
    wrapper.chmod(0o755)
    cluster.binaries["agent", 0] = wrapper
    cluster.start_daemons()
    path = cluster.create_desktop(0, "desktop")
    machine = VirtualMachine(path)
    assert_control(machine.write_pattern(1), "the guest's write failed")
    restart_agent(cluster)
    assert_control(machine.has_pattern(1), "without a tool, the guest did not reconnect")
    outcomes = {}
    for is_tool_first in (False, True):
        tool = start_tool(path)
        assert_control(read_sector(tool), "the tool cannot read beside the guest")
        restart_agent(cluster)
        readers = [("guest", lambda: machine.has_pattern(1)), ("tool", lambda: read_sector(tool))]
        outcomes[is_tool_first] = {name: read() for name, read in (readers[::-1] if is_tool_first else readers)}
        tool.kill()
        tool.wait()
    message = f"successful reads after an agent restart, by is_tool_first: {outcomes}"
    assert_property(all(all(outcome.values()) for outcome in outcomes.values()), message)
    return message
