"""A saved guest's disk is protected, also if a read-only tool has it open during the save.

The agent runs in its own PID namespace, where docs/guarantees.md says that the hook's checks still apply.
"""

import contextlib
import subprocess

from common import WORK_DIRECTORY, assert_control, assert_property
from libvirt_site import LibvirtHost, create_cluster

SAVE_PATH = WORK_DIRECTORY / "guest.save"


@contextlib.contextmanager
def open_tool(host):
    """The tool shares the agent's PID namespace. Otherwise each hook call first waits 60 s for it to disconnect."""
    command = ["nsenter", f"--pid=/proc/{host.agent.pid}/ns/pid_for_children", "qemu-io", "-r", "-f", "raw", host.uri]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as tool:
        assert_control(tool.stdout.read(7) == b"qemu-io", "qemu-io did not open the disk")
        yield
        tool.communicate(b"quit\n")


def save_and_power_on(host, has_tool):
    """Return the exit codes of a power-on after `virsh save`, and of the following restore."""
    host.run_virsh("start", "guest")
    host.wait_for_run_metadata()
    host.write_from_qemu(4096, 0xA1)
    with open_tool(host) if has_tool else contextlib.nullcontext():
        host.run_virsh("save", "guest", SAVE_PATH)
    exit_codes = []
    for arguments in (["start", "guest"], ["restore", SAVE_PATH]):
        exit_codes.append(host.try_virsh(*arguments).returncode)
        host.try_virsh("destroy", "guest")
    return exit_codes


def run_check():
    cluster = create_cluster()
    [agent] = cluster.register_host(roles=["agent"])
    agent.arguments[:0] = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
    agent.start()
    host = LibvirtHost(cluster)
    exit_codes = save_and_power_on(host, has_tool=False)
    assert_control(exit_codes == [1, 0], f"without a tool, start and restore had exit_codes={exit_codes}")
    exit_codes = save_and_power_on(host, has_tool=True)
    assert_property(exit_codes == [1, 0],
                    f"a power-on discarded the saved guest's disk: start and restore had exit_codes={exit_codes}")
    return "the power-on was refused, and the guest resumed"
