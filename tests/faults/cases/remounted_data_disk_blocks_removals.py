"""Removals complete once an agent that started without its data disk has been restarted with it."""

import signal
import time

from common import WORK_DIRECTORY, assert_control, assert_property
from repository_operations import create_cluster, describe_result, list_versions, publish_content


def restart_agent(cluster, directory_name):
    cluster.data_directories["agent", 0] = WORK_DIRECTORY / directory_name
    cluster.restart_daemon("agent", 0, signal.SIGTERM)
    cluster.wait_until_ready()
    time.sleep(1)


def run_check():
    cluster = create_cluster(1)
    for content_id in (1, 2):
        publish_content(cluster, content_id)
    cluster.start_daemons()
    restart_agent(cluster, "empty-mount-point")
    print(cluster.run_command("image", "prune", "image", "--keep", 1, check=False))
    assert_control(1 in list_versions(cluster), "the removal did not wait for the data disk")
    restart_agent(cluster, "agent0")
    result = cluster.run_command("image", "prune", "image", "--keep", 1, check=False)
    assert_property(1 not in list_versions(cluster), f"with the original data disk: {describe_result(result)}")
    return "prune removed version=1"
