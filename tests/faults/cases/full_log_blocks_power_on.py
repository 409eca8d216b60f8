"""While the log's file system is full, a power-on follows each kind of power-off, and a save still resumes.

The log lacks the start of each run too. The save also finds /run full.
"""

import mmap
import os
import signal

from common import MIB, assert_control, assert_property, mount_tmpfs, wait_until
from full_run_and_log_directories_invalidate_save import LOG_PATH, OFFSET, SAVE_PATH, STATE_DIRECTORY, VALUE
from full_run_directory_invalidates_save import fill_file_system
from libvirt_site import create_cluster
from lifecycle_site import add_host, enable_acpi, summarize_result
from next_user_gets_previous_disk import BOOT_SECTOR, power_off_from_guest


def run_check():
    for directory in (STATE_DIRECTORY, LOG_PATH.parent):
        directory.mkdir(parents=True)
        mount_tmpfs(directory, MIB)
    host = add_host(create_cluster(BOOT_SECTOR.ljust(MIB, b"\x01")))
    host.define_domain(enable_acpi(host.xml))
    for command in ("start", "destroy"):
        host.run_virsh(command, "guest")
    with LOG_PATH.open("ab") as log:
        log.write(b"\n" * (-log.tell() % mmap.PAGESIZE))  # The next line needs a new page.
    fill_file_system(LOG_PATH.parent / "filler")
    host.run_virsh("start", "guest")
    stops = {"destroy": lambda: host.run_virsh("destroy", "guest"),
             "power-off": lambda: power_off_from_guest(host),
             "crash": lambda: os.kill(host.find_pids("qemu-system-x86_64")[0], signal.SIGKILL)}
    for name, stop_guest in stops.items():
        host.wait_for_run_metadata()
        host.write_from_qemu(OFFSET, VALUE)
        stop_guest()
        assert_control(wait_until(lambda: host.get_domain_state() == "shut off", 30), f"no stop: {name}")
        start = host.try_virsh("start", "guest")
        assert_property(start.returncode == 0, f"after {name}: {summarize_result(start)}")
    host.wait_for_run_metadata()
    host.write_from_qemu(OFFSET, VALUE)
    fill_file_system(STATE_DIRECTORY / "filler")
    host.try_virsh("save", "guest", SAVE_PATH)
    (STATE_DIRECTORY / "filler").unlink()
    restore = host.try_virsh("restore", SAVE_PATH)
    assert_property(restore.returncode == 0, f"restore: {summarize_result(restore)}")
    return "every power-on and the restore succeeded"
