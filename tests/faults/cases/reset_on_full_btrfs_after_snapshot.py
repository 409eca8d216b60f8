"""A reset needs no free space, also on a Btrfs that has a snapshot of the desktop's record.

The control's desktop is created after the snapshot.
"""

from common import assert_control, assert_property, run_program
from overlay_desktops import DATA_DIRECTORY, start_cluster, write_payload
from overlay_full_disk import fill_file_system, mount_btrfs


def run_check():
    mount_btrfs()
    cluster = start_cluster()
    write_payload(cluster.create_desktop(0, "earlier")).close()
    run_program("btrfs", "subvolume", "snapshot", "-r", DATA_DIRECTORY, DATA_DIRECTORY / "snapshot")
    write_payload(cluster.create_desktop(0, "later")).close()
    fill_file_system()
    # The control comes last, because a successful reset frees space.
    result, control = (cluster.run_desktop_command(0, "reset", name, check=False) for name in ("earlier", "later"))
    assert_control(control.returncode == 0, f"the reset of a desktop without a snapshot failed: {control.stderr}")
    summary = f"after a snapshot, a reset on a full Btrfs has exit_code={result.returncode}: {result.stderr}"
    assert_property(result.returncode == 0, summary)
    return summary
