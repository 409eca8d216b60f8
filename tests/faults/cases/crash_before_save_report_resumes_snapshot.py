"""A copy of a snapshot's memory does not resume on a newer disk, also if the host crashes before a save is reported.

The monitor sees the snapshot. Another hook delays the `stopped` call, and in the control the crash follows that call.
"""

import shutil

from common import WORK_DIRECTORY, assert_control, assert_property, wait_until
from libvirt_site import create_cluster
from lifecycle_site import add_host
from moved_memory_snapshot_resumes import MEMORY_PATH, SAVE_PATH, delay_snapshots, take_snapshot


def run_check():
    host = add_host(create_cluster())
    host.add_second_desktop("second")
    delay_snapshots(host)
    marker_path = WORK_DIRECTORY / "stopped"
    for hook_name, assert_condition in (("z-late", assert_control), ("a-early", assert_property)):
        host.start_clean_guest("second")
        take_snapshot(host)
        host.write_from_qemu(4096, 0xB2)
        hook_path = host.write_other_hook(hook_name, f'[ "$2" != stopped ] || {{ touch {marker_path}; sleep 30; }}')
        host.spawn_virsh("save", "guest", SAVE_PATH)
        assert_control(wait_until(marker_path.exists, 20), "the save did not stop the guest")
        host.crash_and_restart()
        for path in (hook_path, marker_path):
            path.unlink()
        copy_path = shutil.copy(MEMORY_PATH, WORK_DIRECTORY / "copy.memory")
        is_resumed = host.try_virsh("restore", copy_path).returncode == 0
        assert_condition(not is_resumed, f"{hook_name=}: the copy resumed on a newer disk")
        assert_condition(host.try_virsh("restore", SAVE_PATH).returncode == 0, "the valid image was refused")
    return "the copy was refused"
