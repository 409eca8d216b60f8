"""If libvirtd and QEMU crash after the open, a saved guest still resumes, and a power-on keeps the previous writes.

libvirt 11.3 drops the start's job from the status file before it calls the hook. The case removes it for older releases,
except in the control.
"""

import os
import re
import signal

from common import WORK_DIRECTORY, assert_control, assert_property, wait_until
from full_run_and_log_directories_invalidate_save import STATE_DIRECTORY
from libvirt_site import create_cluster
from lifecycle_site import add_host

OFFSET, VALUE = 4096, 0xA1
MARKER_PATH = WORK_DIRECTORY / "started"


def is_write_kept(host, stop_command, drops_job):
    host.start_clean_guest()
    host.write_from_qemu(OFFSET, VALUE)
    host.run_virsh(stop_command, "guest")
    libvirtd_pid = host.get_libvirtd_pid()
    hook_path = host.write_other_hook("00-wait", f'[ "$2" = started ] || exit 0\ntouch {MARKER_PATH}\n'
                                                 f"while [ -e {MARKER_PATH} ]; do sleep 0.05; done")
    host.spawn_virsh("start", "guest")
    assert_control(wait_until(MARKER_PATH.exists, 30), "libvirt did not call the hook")
    if drops_job:
        path = STATE_DIRECTORY / "guest.xml"
        path.write_text(re.sub(r"<job [^>]*(/>|>.*?</job>)", "", path.read_text(), flags=re.DOTALL))
    # Otherwise the next libvirtd can adopt that QEMU.
    os.kill(libvirtd_pid, signal.SIGSTOP)
    os.kill(host.find_pids("qemu-system-x86_64")[0], signal.SIGKILL)
    host.restart_libvirtd(pid=libvirtd_pid)
    MARKER_PATH.unlink()
    assert_control(wait_until(lambda: host.get_domain_state() == "shut off", 30), "the start succeeded")
    hook_path.unlink()
    if stop_command == "managedsave" and host.try_virsh("start", "guest").returncode != 0:
        return False
    return host.read_bytes(OFFSET, 1)[0] == VALUE


def run_check():
    host = add_host(create_cluster())
    for drops_job, assert_condition in ((False, assert_control), (True, assert_property)):
        failures = [command for command in ("managedsave", "destroy") if not is_write_kept(host, command, drops_job)]
        assert_condition(not failures, f"{drops_job=}: the write was lost after {failures}")
    return "the guest resumed, and the failed power-on kept the writes"
