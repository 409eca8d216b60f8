"""A version that a desktop has booted is not deleted while its host runs without its data disk.

The host is the only one, its node and agent share that disk, no command has ever reached the agent with it, and a reboot
has emptied the run directory. In the control, a promotion has reached the agent.
"""

import shutil
import signal

from cluster import get_run_directory
from common import WORK_DIRECTORY, assert_control, assert_property
from repository_operations import create_cluster, list_versions, publish_content, run_desktop

ROLES = ("node", "agent")


def reboot_host(cluster, mount_point_name):
    for role in ROLES:
        cluster.stop_daemon(role, 0, signal.SIGTERM)
        cluster.data_directories[role, 0] = WORK_DIRECTORY / f"{mount_point_name}-{role}"
    shutil.rmtree(get_run_directory(0))
    cluster.start_daemons()


def is_version_kept(cluster, image):
    cluster.run_command("image", "prune", image, "--keep", 1, check=False)
    return 1 in list_versions(cluster, image)


def run_check():
    cluster = create_cluster(1)
    for index, image in enumerate(("image", "control")):
        for content_id in (1, 2):
            publish_content(cluster, 10 * index + content_id, image=image)
    cluster.start_daemons()
    run_desktop(cluster.create_desktop(0, "desktop", "image@1"), should_write=True)
    reboot_host(cluster, "first")
    is_kept = is_version_kept(cluster, "image")

    run_desktop(cluster.create_desktop(0, "desktop", "control@1"), should_write=True)
    cluster.run_command("image", "promote", "control@2")
    reboot_host(cluster, "second")
    assert_control(is_version_kept(cluster, "control"), "prune deleted version=1 although the directory was recorded")
    assert_property(is_kept, "with empty data directories, prune deleted version=1, which is in use")
    return "prune kept version=1"
