"""`desktop reset` is refused while a live client has yet to reconnect.

The client connects while the data directory and the run directory are full. In the control, only the former is.
"""

from cluster import get_run_directory
from common import MIB, assert_control, assert_property, mount_tmpfs, run_program, wait_until
from nbd_client import connect_with_retries
from overlay_desktops import DATA_DIRECTORY, read_outcome, start_cluster, write_payload

DIRECTORIES = (DATA_DIRECTORY, get_run_directory(0))


def reset_after_restart(cluster, desktop, full_directories):
    path = cluster.create_desktop(0, desktop)
    write_payload(path).close()
    wait_until(lambda: not any(list(directory.rglob("*.clients")) for directory in DIRECTORIES), 20)
    for directory in full_directories:
        run_program("dd", "if=/dev/zero", f"of={directory}/filler", "bs=4K", check=False)
    client = connect_with_retries(path, 2)
    if not client:
        return "refusal"
    cluster.stop_daemon("agent", 0)
    for directory in full_directories:
        (directory / "filler").unlink()
    cluster.start_daemon("agent", 0)
    cluster.wait_until_ready()
    cluster.run_desktop_command(0, "reset", desktop, check=False)
    client.close()
    return read_outcome(path)


def run_check():
    for directory in DIRECTORIES:
        mount_tmpfs(directory, 64 * MIB).chmod(0o750)
    cluster = start_cluster()
    outcome = reset_after_restart(cluster, "one-full", [DATA_DIRECTORY])
    assert_control(outcome == "written bytes", f"with space in the run directory, the client got {outcome}")
    outcome = reset_after_restart(cluster, "both-full", DIRECTORIES)
    summary = f"after an agent restart and a reset without --force, the live client got {outcome}"
    assert_property(outcome in ("written bytes", "refusal"), summary)
    return summary
