"""A tool can read a desktop while the data disk fails every write.

The run directory has been full since before the desktop's creation. In the control, it has space.
"""

from cluster import Cluster, get_run_directory
from common import MIB, assert_control, assert_property, mount_tmpfs, run_program, wait_until
from fault_file_system import FS_WRITE
from overlay_desktops import read_outcome, start_cluster, write_payload


def read_during_fault(cluster, disk, desktop):
    path = cluster.create_desktop(0, desktop)
    write_payload(path).close()
    directories = (disk.backing_directory, get_run_directory(0))
    assert_control(wait_until(lambda: not any(list(entry.rglob("*.clients")) for entry in directories), 20),
                   "the agent did not store the disconnect")
    with disk.inject_fault(error_mask=FS_WRITE):
        return read_outcome(path)


def run_check():
    mount_tmpfs(get_run_directory(0), 16 * MIB).chmod(0o750)
    cluster = Cluster(1)
    disk = cluster.mount_agent_disk(0)
    start_cluster(cluster)
    outcome = read_during_fault(cluster, disk, "with-space")
    assert_control(outcome == "written bytes", f"with space in the run directory, the tool got {outcome}")
    cluster.run_desktop_command(0, "delete", "with-space")
    run_program("dd", "if=/dev/zero", f"of={get_run_directory(0)}/filler", "bs=4K", check=False)
    outcome = read_during_fault(cluster, disk, "full")
    summary = f"with a full run directory, the tool got {outcome}"
    assert_property(outcome == "written bytes", summary)
    return summary
