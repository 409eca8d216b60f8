"""A version that a desktop has booted is not deleted while its agent runs without its data disk.

The agent is the only one, no command has ever reached it with that disk, and a reboot has emptied its run directory.
"""

import shutil
import signal

from cluster import get_run_directory
from common import WORK_DIRECTORY, assert_control, assert_property
from repository_operations import create_cluster, list_versions, publish_content, run_desktop
from unrecorded_data_disk_allows_removal import is_version_kept


def run_check():
    cluster = create_cluster(1)
    for content_id in (1, 2):
        publish_content(cluster, content_id)
    cluster.start_daemons()
    run_desktop(cluster.create_desktop(0, "desktop", "image@1"), should_write=True)
    is_listed = "image@1" in cluster.run_desktop_command(0, "list").stdout
    assert_control(is_listed and 1 in list_versions(cluster), "the desktop does not use version=1")
    cluster.stop_daemon("agent", 0, signal.SIGTERM)
    shutil.rmtree(get_run_directory(0))
    cluster.data_directories["agent", 0] = WORK_DIRECTORY / "empty-mount-point"
    cluster.start_daemon("agent", 0)
    cluster.wait_until_ready()
    assert_property(is_version_kept(cluster), "with an empty data directory, prune deleted version=1, which is in use")
    return "prune kept version=1"
