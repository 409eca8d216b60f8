"""Flushed writes survive a `desktop reset` that reported a failure, also if the host then reboots.

The disk stores the reset's record, fails its sync, and then fails every write. In the control, only the agent
restarts, so the run directory stays.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, get_run_directory
from common import assert_control, assert_property, wait_until
from fault_file_system import FS_RESIZE, FS_SYNC, FS_WRITE
from overlay_desktops import read_outcome, start_cluster, write_payload


def read_at_next_sync(disk, path):
    """Complete the pending sync, and return the file's content while the sync after the next write hangs."""
    for hang_mask in (FS_WRITE, FS_SYNC, FS_WRITE | FS_SYNC):
        disk.set_fault(hang_mask=hang_mask)
        time.sleep(0.2)
    return path.read_bytes()


def read_after_failed_reset(cluster, disk, desktop, empties_run_directory):
    path = cluster.create_desktop(0, desktop)
    write_payload(path).close()
    assert_control(wait_until(lambda: not list(disk.backing_directory.rglob(f"{desktop}.clients")), 20),
                   "the agent did not store the disconnect")
    [record_path] = disk.backing_directory.rglob(f"{desktop}.desktop")
    initial_record = record_path.read_bytes()
    disk.set_fault(hang_mask=FS_WRITE | FS_SYNC)
    with ThreadPoolExecutor() as executor:
        reset = executor.submit(cluster.run_desktop_command, 0, "reset", desktop, check=False)
        is_stored = wait_until(lambda: read_at_next_sync(disk, record_path) != initial_record, 20)
        disk.set_fault(error_mask=FS_WRITE | FS_SYNC | FS_RESIZE)
        exit_code = reset.result().returncode
    assert_control(is_stored and exit_code == 1, f"the reset had {is_stored=} and {exit_code=}")
    cluster.stop_daemon("agent", 0)
    disk.clear_fault()
    if empties_run_directory:
        shutil.rmtree(get_run_directory(0))
    cluster.start_daemon("agent", 0)
    cluster.wait_until_ready()
    return read_outcome(path)


def run_check():
    cluster = Cluster(1)
    disk = cluster.mount_agent_disk(0)
    start_cluster(cluster)
    outcome = read_after_failed_reset(cluster, disk, "restart", empties_run_directory=False)
    assert_control(outcome == "written bytes", f"with the run directory kept, the desktop gives {outcome}")
    outcome = read_after_failed_reset(cluster, disk, "reboot", empties_run_directory=True)
    summary = f"after a failed reset and the loss of the run directory, the desktop gives {outcome}"
    assert_property(outcome in ("written bytes", "refusal"), summary)
    return summary
