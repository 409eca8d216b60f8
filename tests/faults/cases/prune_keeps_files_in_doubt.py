"""A prune deletes the files of a failed publish, but not while they may belong to a version that a restore has lost.

Each publish gets ENOSPC at the link of its claim, after its files have their final names.
"""

import signal

from cluster import REPOSITORY
from common import assert_control, assert_property
from repository_operations import (IMAGE_SIZE, create_backup, create_cluster, create_source, publish_content,
                                   restore_backup)
from repository_syscall_faults import run_with_fault


def fail_publish(content_id):
    result = run_with_fault(["image", "publish", "image", create_source(content_id)], "link,linkat", "error=ENOSPC", 3)
    assert_control(result.returncode == 1, f"the publish had exit_code={result.returncode}")


def count_data_files(cluster, *command):
    cluster.run_command("image", *(command or ("prune", "image", "--keep", 1)))
    return len({path.stat().st_ino for path in REPOSITORY.iterdir() if path.stat().st_size == IMAGE_SIZE})


def run_check():
    cluster = create_cluster(1)
    cluster.start_daemons()
    publish_content(cluster, 1)
    fail_publish(2)
    assert_property(count_data_files(cluster, "remove", "--pending") == 2, "the timer deleted the file")
    cluster.stop_daemon("agent", 0, signal.SIGTERM)
    assert_property(count_data_files(cluster) == 2, "prune deleted the file although the agent was off")
    cluster.start_daemon("agent", 0)
    cluster.wait_until_ready()
    assert_property(count_data_files(cluster) == 1, "prune kept the file of the failed publish")

    fail_publish(3)
    files = {path.name: path.stat().st_ino for path in REPOSITORY.iterdir()}
    restore_backup(cluster, create_backup())
    cluster.run_command("cluster", "restore", "--confirm-hosts")
    assert_control(len(set(files.values())) < len(files), "no temporary name refers to the files")
    assert_property(count_data_files(cluster) == 2, "prune deleted a file that came from the backup")
    return "prune deleted only the file of the failed publish"
