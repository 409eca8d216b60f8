"""Removals complete once an agent that started without its data disk has been restarted with it.

The trigger is that the host starts before the others, as after a power failure. In the control, it starts last.
"""

import shutil
import signal
import time

from cluster import get_run_directory
from common import WORK_DIRECTORY, assert_control, assert_property
from repository_operations import create_cluster, describe_result, list_versions, publish_content

ROLES = ("node", "agent")


def start_host(cluster, host):
    for role in ROLES:
        cluster.start_daemon(role, host)
    time.sleep(2)


def stop_host(cluster, host):
    for role in ROLES:
        cluster.stop_daemon(role, host, signal.SIGTERM)
    shutil.rmtree(get_run_directory(host))


def mount_disk_late(cluster, late_host, start_order):
    for host in start_order:
        stop_host(cluster, host)
    cluster.data_directories = {(role, late_host): WORK_DIRECTORY / f"empty-{role}{late_host}" for role in ROLES}
    for host in start_order:
        start_host(cluster, host)
    time.sleep(6)  # The agents exchange their IDs.
    stop_host(cluster, late_host)
    cluster.data_directories = {}
    start_host(cluster, late_host)
    cluster.wait_until_ready()


def run_check():
    cluster = create_cluster(2)
    for content_id in (1, 2):
        publish_content(cluster, content_id)
    cluster.start_daemons()
    time.sleep(6)
    mount_disk_late(cluster, late_host=1, start_order=(0, 1))
    mount_disk_late(cluster, late_host=0, start_order=(0, 1))
    result = cluster.run_command("image", "prune", "image", "--keep", 1, check=False)
    output = result.stdout + result.stderr
    assert_control("host host1:" not in output, f"host1 started last: {output}")
    assert_property(1 not in list_versions(cluster), f"with the original data disk: {describe_result(result)}")
    return "prune removed version=1"
