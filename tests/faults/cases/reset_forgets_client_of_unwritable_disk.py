"""A client never gets another disk, also if it connects while its entry can be stored nowhere.

The data disk fails every write, and the run directory has been full since before the desktop's creation.
"""

from cluster import Cluster, get_run_directory
from common import MIB, assert_control, assert_property, mount_tmpfs, run_program, wait_until
from fault_file_system import FS_WRITE
from nbd_client import connect_with_retries
from overlay_desktops import read_outcome, restart_agent, start_cluster, write_payload


def reset_after_restart(cluster, disk, desktop):
    path = cluster.create_desktop(0, desktop)
    write_payload(path).close()
    directories = (disk.backing_directory, get_run_directory(0))
    assert_control(wait_until(lambda: not any(list(entry.rglob("*.clients")) for entry in directories), 20),
                   "the agent did not store the disconnect")
    with disk.inject_fault(error_mask=FS_WRITE):
        client = connect_with_retries(path, 2)
    if not client:
        assert_property(read_outcome(path) == "written bytes", "the desktop did not open after the fault")
        return "refusal"
    restart_agent(cluster)
    cluster.run_desktop_command(0, "reset", desktop, check=False)
    client.close()
    return read_outcome(path)


def run_check():
    mount_tmpfs(get_run_directory(0), 16 * MIB).chmod(0o750)
    cluster = Cluster(1)
    disk = cluster.mount_agent_disk(0)
    start_cluster(cluster)
    outcome = reset_after_restart(cluster, disk, "with-space")
    assert_control(outcome == "written bytes", f"with space in the run directory, the client got {outcome}")
    cluster.run_desktop_command(0, "delete", "with-space")
    run_program("dd", "if=/dev/zero", f"of={get_run_directory(0)}/filler", "bs=4K", check=False)
    outcome = reset_after_restart(cluster, disk, "full")
    summary = f"with a full run directory, the client got {outcome}"
    assert_property(outcome in ("written bytes", "refusal"), summary)
    return summary
