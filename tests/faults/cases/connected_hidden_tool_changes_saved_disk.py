"""Saved memory resumes only on the disk that it left, also if a hidden tool was connected before the guest resumed.

The tool writes after QEMU has exited, but before the hook reports the save. Another hook extends that interval.
"""

from concurrent.futures import ThreadPoolExecutor

from common import WORK_DIRECTORY, assert_control, assert_property, wait_until
from libvirt_site import create_cluster
from lifecycle_site import add_host
from nbd_client import FLAG_FUA, Client

OFFSET, GUEST_VALUE, TOOL_VALUE = 4096, 0xA1, 0xB2
STOP_PATH = WORK_DIRECTORY / "stopped"


def resumes_on_changed_disk(host, connects_before_resume):
    socket_path = host.agent.run_directory / "guest.sock"
    host.start_clean_guest()
    host.run_virsh("managedsave", "guest")
    tool = Client(socket_path) if connects_before_resume else None
    host.run_virsh("start", "guest")
    tool = tool or Client(socket_path)
    host.write_from_qemu(OFFSET, GUEST_VALUE)
    STOP_PATH.unlink(missing_ok=True)
    hook_path = host.write_other_hook("a-slow-hook", f'if [ "$2" = stopped ]; then touch {STOP_PATH}; sleep 2; fi')
    with ThreadPoolExecutor() as executor:
        save = executor.submit(host.run_virsh, "managedsave", "guest")
        assert_control(wait_until(STOP_PATH.exists, 30), "libvirt did not call the other hook")
        tool.write_bytes(OFFSET, bytes([TOOL_VALUE]) * 512, FLAG_FUA)
        tool.close()
        save.result()
    hook_path.unlink()
    is_changed = host.try_virsh("start", "guest").returncode == 0 and host.read_bytes(OFFSET, 1)[0] != GUEST_VALUE
    host.try_virsh("destroy", "guest")
    return is_changed


def run_check():
    host = add_host(create_cluster())
    assert_control(not resumes_on_changed_disk(host, True), "a visible tool changed the saved disk")
    host.agent.stop()
    host.agent.arguments[:0] = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]
    host.agent.start()
    assert_control(not resumes_on_changed_disk(host, False), "a tool that connected later changed the saved disk")
    assert_property(not resumes_on_changed_disk(host, True), "the guest resumed on a disk that the tool had changed")
    return "the saved disk did not change"
