"""`desktop reset` is refused while a live client has yet to reconnect.

The run directory has been full since before the desktop's creation, and the client connects on a full data disk.
"""

from cluster import get_run_directory
from common import MIB, assert_control, assert_property, mount_tmpfs, run_program
from overlay_desktops import DATA_DIRECTORY, start_cluster
from reset_forgets_client_of_two_full_directories import DIRECTORIES, reset_after_restart


def run_check():
    for directory in DIRECTORIES:
        mount_tmpfs(directory, 64 * MIB).chmod(0o750)
    cluster = start_cluster()
    outcome = reset_after_restart(cluster, "one-full", [DATA_DIRECTORY])
    assert_control(outcome == "written bytes", f"with space in the run directory, the client got {outcome}")
    cluster.run_desktop_command(0, "delete", "one-full")
    run_program("dd", "if=/dev/zero", f"of={get_run_directory(0)}/filler", "bs=4K", check=False)
    outcome = reset_after_restart(cluster, "both-full", DIRECTORIES)
    summary = f"after an agent restart and a reset without --force, the live client got {outcome}"
    assert_property(outcome in ("written bytes", "refusal"), summary)
    return summary
