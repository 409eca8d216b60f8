"""A restore keeps the recorded data directory of a host whose removal is unconfirmed.

The host is reinstalled after the backup, accepted with --replace, gets a desktop, and is removed while it is off.
The trigger is that it returns with its former directory. In the control, it has the accepted one.
"""

import shutil
import signal
import time

from cluster import get_run_directory
from common import WORK_DIRECTORY, assert_control, assert_property
from repository_operations import (create_backup, create_cluster, describe_result, list_versions, publish_content,
                                   restore_backup, run_desktop)

ROLES = ("node", "agent")


def stop_host(cluster):
    for role in ROLES:
        cluster.stop_daemon(role, 1, signal.SIGTERM)
    shutil.rmtree(get_run_directory(1), ignore_errors=True)


def start_host(cluster, disk_name):
    for role in ROLES:
        cluster.data_directories[role, 1] = WORK_DIRECTORY / f"{disk_name}-{role}"
        cluster.start_daemon(role, 1)
    time.sleep(2)


def run_check():
    cluster = create_cluster(2)
    for role in ROLES:
        cluster.start_daemon(role, 0)
    start_host(cluster, "old")
    for content_id in (1, 2, 3):
        publish_content(cluster, content_id)
    backup = create_backup()
    stop_host(cluster)
    start_host(cluster, "new")
    cluster.run_command("host", "add", "host1", "--agent=127.0.0.1:12001", "--replace")
    run_desktop(cluster.create_desktop(1, "desktop", "image@1"), should_write=True)
    stop_host(cluster)
    cluster.run_command("host", "remove", "host1")
    time.sleep(2)
    restore, _ = restore_backup(cluster, backup)
    assert_control(restore.returncode == 0 and "pending" not in restore.stderr, describe_result(restore))
    cluster.add_host(1)
    for disk_name, expected, assert_condition in (("old", [1, 2, 3], assert_property), ("new", [1, 3], assert_control)):
        start_host(cluster, disk_name)
        prune = cluster.run_command("image", "prune", "image", "--keep", 1)
        assert_condition(list(list_versions(cluster)) == expected, describe_result(prune))
        stop_host(cluster)
    return "only the accepted directory confirmed the removal"
