"""After a restore of a backup that precedes `--outage-boots`, no boot gets a version older than a successful publish.

The hosts' mounts still hang on the failed array. In the control, the backup has the option.
"""

import contextlib
import shutil
import signal
import time

from cluster import REPOSITORY, Cluster
from common import MIB, WORK_DIRECTORY, assert_control, assert_property
from fault_file_system import FS_ALL
from nbd_client import Client
from repository_operations import create_backup, describe_result
from sectors import write_image


def publish_and_boot(cluster, backup, desktop, size):
    """Return whether the boot is outdated, and a description."""
    path = cluster.create_desktop(0, desktop)
    source = WORK_DIRECTORY / "source"
    write_image(source, size)
    boot_size = None
    with cluster.array.inject_fault(hang_mask=FS_ALL):
        time.sleep(2)
        for entry in REPOSITORY.iterdir():  # The array's server has the directory open.
            entry.unlink()
        shutil.copytree(backup, REPOSITORY, dirs_exist_ok=True)
        print(describe_result(cluster.run_command("cluster", "restore")))
        publish = cluster.run_command("image", "publish", "image", source, check=False)
        with contextlib.suppress(TimeoutError), contextlib.closing(Client(path, 5)) as client:
            boot_size = client.size
    for daemon in list(cluster.processes):
        cluster.restart_daemon(*daemon, signal.SIGKILL)
    cluster.wait_until_ready()
    return publish.returncode == 0 and boot_size not in (None, size), f"{size=} {boot_size=} {describe_result(publish)}"


def run_check():
    cluster = Cluster(3, has_fuse_array=True)
    cluster.publish_image(MIB)
    early_backup = create_backup("early")
    cluster.run_command("cluster", "init", "--outage-boots")
    late_backup = create_backup("late")
    cluster.start_daemons()
    is_outdated, description = publish_and_boot(cluster, late_backup, "control", 2 * MIB)
    assert_control(not is_outdated, description)
    is_outdated, description = publish_and_boot(cluster, early_backup, "trigger", 3 * MIB)
    assert_property(not is_outdated, description)
    return description
