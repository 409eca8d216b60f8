"""A save that nothing reported before a host crash resumes, also if its run had snapshots, but only until the next write.

In the control, the run has no snapshot.
"""

import shutil

from common import WORK_DIRECTORY, assert_control, assert_property, wait_until
from libvirt_site import create_cluster
from lifecycle_site import add_host
from moved_memory_snapshot_resumes import SAVE_PATH, delay_snapshots, take_snapshot

MARKER_PATH = WORK_DIRECTORY / "stopped"


def save_and_restore(host, snapshot_count):
    """Return whether the last image resumed, and whether a copy of an outdated one did."""
    host.start_clean_guest("second")
    host.write_from_qemu(4096, 0xA1)
    for _ in range(snapshot_count):
        take_snapshot(host)
    hook_path = host.write_other_hook("00-wait", f'[ "$2" = stopped ] || exit 0\ntouch {MARKER_PATH}\nsleep 300')
    host.spawn_virsh("save", "guest", SAVE_PATH)
    assert_control(wait_until(MARKER_PATH.exists, 60), "the save did not finish")
    for path in (hook_path, MARKER_PATH):
        path.unlink()
    host.crash_and_restart()
    if host.try_virsh("restore", SAVE_PATH).returncode != 0:
        return False, False
    for alias in ("ua-bootcache", "ua-second"):
        host.write_to_device(alias, 4096, 0xB2)
    host.run_virsh("save", "guest", WORK_DIRECTORY / "second.save")
    return True, host.try_virsh("restore", shutil.copy(SAVE_PATH, WORK_DIRECTORY / "copy")).returncode == 0


def run_check():
    host = add_host(create_cluster())
    host.add_second_desktop("second")
    delay_snapshots(host)
    for snapshot_count, assert_condition in enumerate((assert_control, assert_property, assert_property)):
        has_resumed, has_resumed_outdated = save_and_restore(host, snapshot_count)
        assert_condition(has_resumed and not has_resumed_outdated,
                         f"{snapshot_count=} {has_resumed=} {has_resumed_outdated=}")
    return "only the last image resumed"
