"""`desktop reset` without --force keeps a saved guest's disk, also if its domain is transient and QEMU is hidden.

The command runs after QEMU has exited, but before the hook has reported the save, because another hook takes 5 s.
"""

from concurrent.futures import ThreadPoolExecutor

from common import WORK_DIRECTORY, assert_control, assert_property, wait_until
from libvirt_site import create_cluster
from lifecycle_site import add_host

OFFSET, GUEST_VALUE = 4096, 0xA1
STOP_PATH, SAVE_PATH = WORK_DIRECTORY / "stopped", WORK_DIRECTORY / "guest.save"


def loses_saved_guest(host, is_transient):
    host.define_domain(host.xml)
    host.start_clean_guest()
    host.write_from_qemu(OFFSET, GUEST_VALUE)
    if is_transient:
        host.run_virsh("undefine", "guest")
    STOP_PATH.unlink(missing_ok=True)
    hook_path = host.write_other_hook("a-slow-hook", f'if [ "$2" = stopped ]; then touch {STOP_PATH}; sleep 5; fi')
    with ThreadPoolExecutor() as executor:
        save = executor.submit(host.run_virsh, "save", "guest", SAVE_PATH)
        assert_control(wait_until(STOP_PATH.exists, 30), "libvirt did not call the other hook")
        # With these variables, the command can read libvirt's files.
        host.run_desktop_command("reset", "guest", expected_code=None, variables=host.libvirt.variables)
        save.result()
    hook_path.unlink()
    is_lost = host.try_virsh("restore", SAVE_PATH).returncode != 0 or host.read_bytes(OFFSET, 1)[0] != GUEST_VALUE
    host.try_virsh("destroy", "guest")
    return is_lost


def run_check():
    host = add_host(create_cluster())
    assert_control(not loses_saved_guest(host, is_transient=True), "a visible guest lost its disk")
    host.agent.stop()
    host.agent.arguments[:0] = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]
    host.agent.start()
    assert_control(not loses_saved_guest(host, is_transient=False), "a persistent domain lost its disk")
    assert_property(not loses_saved_guest(host, is_transient=True), "the reset discarded the saved guest's writes")
    return "the saved guest kept its disk"
