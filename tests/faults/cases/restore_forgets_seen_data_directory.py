"""After a restore, a prune keeps the version of a host that lacks a data disk which other daemons have seen.

The trigger is that the host was removed and added again, and is off at the restore.
"""

import shutil
import signal
import time

from cluster import get_run_directory
from common import WORK_DIRECTORY, assert_control, assert_property
from repository_operations import (create_backup, create_cluster, describe_result, list_versions, publish_content,
                                   restore_backup, run_desktop)

ROLES = ("node", "agent")


def check_prune_after_restore(is_addition_in_backup):
    cluster = create_cluster(2)
    cluster.start_daemons()
    publish_content(cluster, 1)
    publish_content(cluster, 2)
    cluster.run_command("host", "remove", "host1")
    backup = create_backup("earlier")
    cluster.run_command("cluster", "init", "--array-reads-per-second", 12345)  # The restore repeats no such record.
    cluster.add_host(1)
    for role in ROLES:
        cluster.restart_daemon(role, 1, signal.SIGTERM)
    cluster.wait_until_ready()
    run_desktop(cluster.create_desktop(1, "desktop", "image@1"), should_write=True)
    time.sleep(2)
    if is_addition_in_backup:
        backup = create_backup()
    for role in ROLES:
        cluster.stop_daemon(role, 1, signal.SIGTERM)
    shutil.rmtree(get_run_directory(1), ignore_errors=True)
    publish_content(cluster, 3)
    restore, _ = restore_backup(cluster, backup)
    assert_control(restore.returncode == 0 and "pending" not in restore.stderr, describe_result(restore))
    for role in ROLES:
        cluster.data_directories[role, 1] = WORK_DIRECTORY / f"unmounted-{role}"
        cluster.start_daemon(role, 1)
    cluster.wait_until_ready()
    prune = cluster.run_command("image", "prune", "image", "--keep", 1)
    assert_property(1 in list_versions(cluster), describe_result(prune))
    for role in ROLES:
        cluster.stop_daemon(role, 1, signal.SIGTERM)
        del cluster.data_directories[role, 1]
        cluster.start_daemon(role, 1)
    cluster.wait_until_ready()
    prune = cluster.run_command("image", "prune", "image", "--keep", 1)
    assert_property("image@1 is pending: it is in use" in prune.stdout, f"with its disk: {describe_result(prune)}")
    return "the prune kept version=1"


def run_check():
    return check_prune_after_restore(is_addition_in_backup=True)
