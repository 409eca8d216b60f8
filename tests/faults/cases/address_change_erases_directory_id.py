"""After an address change, an agent that lacks its data disk still cannot confirm that a version is unused."""

import shutil
import signal

from cluster import AGENT_PORT_BASE, get_run_directory
from common import WORK_DIRECTORY, assert_control, assert_property
from repository_operations import create_cluster, list_versions, publish_content, run_desktop


def reboot_agent(cluster, directory_name):
    cluster.stop_daemon("agent", 1, signal.SIGTERM)
    shutil.rmtree(get_run_directory(1))
    cluster.data_directories["agent", 1] = WORK_DIRECTORY / directory_name
    cluster.start_daemon("agent", 1)
    cluster.wait_until_ready()


def prune_without_data_disk(cluster):
    reboot_agent(cluster, "empty-mount-point")
    cluster.run_command("image", "prune", "image", "--keep", 1, check=False)
    reboot_agent(cluster, "agent1")


def run_check():
    cluster = create_cluster(3)
    cluster.start_daemons()
    publish_content(cluster, 1)
    path = cluster.create_desktop(1, "desktop")
    run_desktop(path, should_write=True)
    publish_content(cluster, 2)
    prune_without_data_disk(cluster)
    assert_control(1 in list_versions(cluster), "without an address change, prune deleted version=1")

    cluster.run_command("host", "add", "host1", f"--agent=127.0.0.1:{AGENT_PORT_BASE + 11}", "--replace")
    reboot_agent(cluster, "agent1")
    cluster.run_command("image", "prune", "image", "--keep", 1, check=False)
    assert_control(1 in list_versions(cluster), "with the data disk, prune deleted version=1")
    prune_without_data_disk(cluster)
    assert_property(1 in list_versions(cluster), "prune deleted version=1, on which a desktop of host1 has writes")
    return f"the desktop has (content_id, has_marker)={run_desktop(path)}"
