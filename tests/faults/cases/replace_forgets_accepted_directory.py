"""A version that a desktop has booted is not deleted while its host runs without its data disk.

The trigger is a reboot within a minute after `host add --replace` has accepted that disk. In the control, a promotion
precedes the reboot.
"""

import shutil
import signal

from cluster import AGENT_PORT_BASE, get_run_directory
from common import WORK_DIRECTORY, assert_control, assert_property
from repository_operations import create_cluster, list_versions, publish_content, run_desktop


def reboot_host(cluster, directory_name):
    for role in ("node", "agent"):
        cluster.stop_daemon(role, 0, signal.SIGTERM)
        cluster.data_directories[role, 0] = WORK_DIRECTORY / f"{directory_name}-{role}"
    shutil.rmtree(get_run_directory(0))
    for role in ("node", "agent"):
        cluster.start_daemon(role, 0)
    cluster.wait_until_ready()


def is_version_kept(cluster, image, should_promote):
    reboot_host(cluster, f"{image}-new-disk")
    run_desktop(cluster.create_desktop(0, "desktop", f"{image}@1"), should_write=True)
    cluster.run_command("host", "add", "host0", "--agent", f"127.0.0.1:{AGENT_PORT_BASE}", "--replace")
    if should_promote:
        cluster.run_command("image", "promote", f"{image}@2")
    reboot_host(cluster, f"{image}-mount-point")
    cluster.run_command("image", "prune", image, "--keep", 1, check=False)
    return 1 in list_versions(cluster, image)


def run_check():
    cluster = create_cluster(3)
    cluster.start_daemons()
    for index, image in enumerate(("image", "control")):
        for content_id in (1, 2):
            publish_content(cluster, 10 * index + content_id, image=image)
    assert_control(is_version_kept(cluster, "control", True), "prune deleted version=1 after a promotion")
    assert_property(is_version_kept(cluster, "image", False), "prune deleted version=1, which is in use")
    return "prune kept version=1"
