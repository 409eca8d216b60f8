"""An agent restarts during an array outage, also if a local entry of /etc/fstab has a link into the array's mount.

In the control, /etc/fstab has only the array.
"""

import signal

from common import WORK_DIRECTORY, assert_control, assert_property, run_program, wait_until
from fault_file_system import FS_ALL
from repository_operations import create_cluster, publish_content

TABLE_PATH = WORK_DIRECTORY / "fstab"


def run_check():
    TABLE_PATH.touch()
    run_program("mount", "--bind", TABLE_PATH, "/etc/fstab")  # The case has a private mount namespace.
    cluster = create_cluster(1, has_fuse_array=True)
    publish_content(cluster, 1)
    cluster.start_daemons()
    mount_point = cluster.array.get_directory(1)
    (mount_point / "scratch").mkdir()
    array_entry = f"array:/images {mount_point} nfs defaults 0 0\n"
    (WORK_DIRECTORY / "link").symlink_to(mount_point)
    local_entry = f"/dev/sdx1 {WORK_DIRECTORY}/link/scratch ext4 nofail 0 0\n"
    for table, assert_condition in ((array_entry, assert_control), (array_entry + local_entry, assert_property)):
        TABLE_PATH.write_text(table)
        cluster.stop_daemon("agent", 0, signal.SIGTERM)
        cluster.array.set_fault(hang_mask=FS_ALL)
        cluster.start_daemon("agent", 0)
        has_started = wait_until(lambda: cluster.run_desktop_command(0, "list", check=False).returncode == 0, 20)
        cluster.array.clear_fault()
        assert_condition(has_started, f"the agent did not start in 20 s with {table=}")
    return "the agent started"
