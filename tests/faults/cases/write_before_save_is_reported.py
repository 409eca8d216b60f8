"""Saved memory resumes only on the disk that it left, also if an earlier hook delays "stopped".

A tool writes after the save image is complete and QEMU has exited, but before the bootcache hook runs.
"""

from concurrent.futures import ThreadPoolExecutor

from common import WORK_DIRECTORY, assert_control, assert_property, run_program, wait_until
from libvirt_site import create_cluster
from lifecycle_site import add_host

OFFSET, GUEST_VALUE, TOOL_VALUE = 4096, 0xA1, 0xB2
STOP_PATH = WORK_DIRECTORY / "stopped"


def resumes_on_changed_disk(host, is_concurrent):
    host.start_clean_guest()
    host.write_from_qemu(OFFSET, GUEST_VALUE)
    STOP_PATH.unlink(missing_ok=True)
    with ThreadPoolExecutor() as executor:
        save = executor.submit(host.run_virsh, "managedsave", "guest")
        assert_control(wait_until(STOP_PATH.exists, 30), "libvirt did not call the other hook")
        if not is_concurrent:
            save.result()
        run_program("qemu-io", "-f", "raw", "-c", f"write -P {TOOL_VALUE} {OFFSET} 512", host.uri, check=False)
        save.result()
    return host.try_virsh("start", "guest").returncode == 0 and host.read_bytes(OFFSET, 1)[0] != GUEST_VALUE


def run_check():
    host = add_host(create_cluster())
    host.write_other_hook("a-slow-hook", f'if [ "$2" = stopped ]; then touch {STOP_PATH}; sleep 3; fi')
    assert_control(not resumes_on_changed_disk(host, is_concurrent=False), "a write after the save was accepted")
    assert_property(not resumes_on_changed_disk(host, is_concurrent=True),
                    "the guest resumed on a disk that a tool had changed after QEMU's exit")
    return "the guest did not resume on a changed disk"
