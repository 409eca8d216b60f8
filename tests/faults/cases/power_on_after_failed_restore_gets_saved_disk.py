"""A power-on after `virsh save` is refused, also just after a failed restore and if the agent cannot see QEMU.

The agent runs in its own PID namespace. libvirt rejects `virsh restore --xml` with another CPU count after it has
called the hook's "restore", and makes no further call.
"""

import re

from common import WORK_DIRECTORY, assert_control, assert_property
from libvirt_site import create_cluster
from lifecycle_site import add_host

OFFSET, SAVED_VALUE, NEW_VALUE = 4096, 0xA1, 0xB2
SAVE_PATH, XML_PATH = WORK_DIRECTORY / "guest.save", WORK_DIRECTORY / "edited.xml"


def run_scenario(host, fails_restore):
    """Return (whether the power-on was refused and the saved guest resumed, summary)."""
    host.start_clean_guest()
    host.write_from_qemu(OFFSET, SAVED_VALUE)
    host.run_virsh("save", "guest", SAVE_PATH)
    if fails_restore:
        XML_PATH.write_text(re.sub(">1</vcpu>", ">2</vcpu>", host.run_virsh("save-image-dumpxml", SAVE_PATH)))
        result = host.try_virsh("restore", SAVE_PATH, "--xml", XML_PATH)
        assert_control("vCPU" in result.stderr, f"libvirt did not reject the XML: {result.stderr}")
    start_exit_code = host.try_virsh("start", "guest").returncode
    has_saved_write = host.read_bytes(OFFSET, 1)[0] == SAVED_VALUE
    if start_exit_code == 0:
        host.write_from_qemu(OFFSET, NEW_VALUE)
        host.run_virsh("destroy", "guest")
    restore_exit_code = host.try_virsh("restore", SAVE_PATH).returncode
    summary = f"{start_exit_code=} {has_saved_write=} {restore_exit_code=}"
    return start_exit_code != 0 and restore_exit_code == 0, summary


def run_check():
    host = add_host(create_cluster())
    assert_control(*run_scenario(host, fails_restore=True))
    host.run_virsh("destroy", "guest")
    host.agent.stop()
    host.agent.arguments[:0] = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]
    host.agent.start()
    assert_control(*run_scenario(host, fails_restore=False))
    is_intact, summary = run_scenario(host, fails_restore=True)
    assert_property(is_intact, f"a power-on ran on the saved guest's disk and changed it: {summary}")
    return summary
