"""A reset on a full Btrfs with a snapshot survives a restart, and so do the writes of the next boot."""

from common import assert_control, assert_property, run_program
from overlay_desktops import DATA_DIRECTORY, read_outcome, restart_agent, start_cluster, write_payload
from overlay_full_disk import fill_file_system, mount_btrfs


def run_check():
    mount_btrfs()
    cluster = start_cluster()
    path = cluster.create_desktop(0, "guest")
    write_payload(path).close()
    assert_control(read_outcome(path) == "written bytes", "the write is missing before the reset")
    run_program("btrfs", "subvolume", "snapshot", "-r", DATA_DIRECTORY, DATA_DIRECTORY / "snapshot")
    fill_file_system()
    result = cluster.run_desktop_command(0, "reset", "guest", check=False)
    assert_property(result.returncode == 0, f"the reset failed: {result.stderr}")
    restart_agent(cluster)
    for filler_path in DATA_DIRECTORY.glob("filler*"):
        filler_path.unlink()
    run_program("sync", "--file-system", DATA_DIRECTORY)
    outcomes = [read_outcome(path)]
    write_payload(path).close()
    restart_agent(cluster)
    outcomes.append(read_outcome(path))
    summary = f"after the reset and after the next boot's write, {outcomes=}"
    assert_property(outcomes == ["image bytes", "written bytes"], summary)
    return summary
