"""A snapshot's memory does not resume on a newer disk, although a later run has reused its label.

A resumed guest gets two snapshots before it writes, and its host crashes. The same save image resumes again, and that
guest writes and is saved. The last snapshot's memory is then restored from a copy.
"""

import shutil

from common import WORK_DIRECTORY, assert_property
from libvirt_site import create_cluster
from lifecycle_site import add_host
from moved_memory_snapshot_resumes import MEMORY_PATH, SAVE_PATH, delay_snapshots, take_snapshot


def run_check():
    host = add_host(create_cluster())
    host.add_second_desktop("second")
    delay_snapshots(host)
    host.start_clean_guest("second")
    host.write_from_qemu(4096, 0xB1)
    host.run_virsh("save", "guest", SAVE_PATH)
    host.run_virsh("restore", SAVE_PATH)
    host.wait_for_run_metadata()
    for _ in range(2):
        take_snapshot(host)
    host.crash_and_restart()
    host.run_virsh("restore", SAVE_PATH)
    host.wait_for_run_metadata()
    host.write_from_qemu(4096, 0xB2)
    host.run_virsh("save", "guest", SAVE_PATH)
    copy_path = shutil.copy(MEMORY_PATH, WORK_DIRECTORY / "copy.memory")
    assert_property(host.try_virsh("restore", copy_path).returncode != 0, "the copy resumed on a newer disk")
    assert_property(host.try_virsh("restore", SAVE_PATH).returncode == 0, "the valid image was refused")
    return "the copy was refused"
