"""The image of a successful `virsh save` resumes, also if /run and the log's file system were both full.

In the control, only /run is full. Only a libvirt that gives the hook no shutoff reason, such as 9.0, shows the bug.
"""

import mmap

from common import MIB, WORK_DIRECTORY, assert_control, assert_property, mount_tmpfs
from full_run_directory_invalidates_save import OFFSET, VALUE, fill_file_system
from libvirt_site import create_cluster
from lifecycle_site import add_host, summarize_result
from rotated_log_hides_unreported_save import LOG_PATH

STATE_DIRECTORY = WORK_DIRECTORY / "libvirt0/libvirt/qemu/run"
SAVE_PATH = WORK_DIRECTORY / "guest.save"


def save_and_restore(host, full_directories):
    """Return (whether the guest runs with its write, summary)."""
    host.start_clean_guest()
    host.write_from_qemu(OFFSET, VALUE)
    with LOG_PATH.open("ab") as log:
        log.write(b"\n" * (-log.tell() % mmap.PAGESIZE))  # The next line needs a new page.
    for directory in full_directories:
        fill_file_system(directory / "filler")
    host.try_virsh("save", "guest", SAVE_PATH)
    for directory in full_directories:
        (directory / "filler").unlink()
    restore = host.try_virsh("restore", SAVE_PATH)
    is_intact = host.get_domain_state() == "running" and host.read_bytes(OFFSET, 1)[0] == VALUE
    return is_intact, f"full_directory_count={len(full_directories)}, restore: {summarize_result(restore)}"


def run_check():
    directories = [STATE_DIRECTORY, LOG_PATH.parent]
    for directory in directories:
        directory.mkdir(parents=True)
        mount_tmpfs(directory, MIB)
    host = add_host(create_cluster())
    assert_control(*save_and_restore(host, [STATE_DIRECTORY]))
    is_intact, summary = save_and_restore(host, directories)
    assert_property(is_intact, summary)
    return summary
