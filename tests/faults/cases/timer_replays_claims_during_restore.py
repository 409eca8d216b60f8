"""The removal timer does not revert a restore that `rsync --delete-after` makes in place.

The trigger is that the timer's command runs after rsync has replaced `catalog`, while it copies a data file with a later
name. No removal is pending. The control is the same restore without the timer.
"""

import subprocess
from pathlib import Path

from cluster import REPOSITORY
from common import assert_control, assert_property, wait_until
from repository_operations import (create_backup, create_cluster, describe_result, list_versions, publish_content,
                                   restart_daemons)


def restore_in_place(cluster, first_content_id, should_run_timer):
    """Return whether the backup's version is the only one and intact, and a summary."""
    for content_id in range(first_content_id, first_content_id + 29):
        number = publish_content(cluster, content_id)
        cluster.run_command("image", "prune", "image", "--keep", 1)
        path = Path(list_versions(cluster)[number]["data_path"])
        if path.name > "catalog":  # rsync copies files in the order of their names.
            break
    backup = create_backup(f"backup{first_content_id}")
    publish_content(cluster, content_id + 1)
    cluster.run_command("image", "prune", "image", "--keep", 1)

    copy = subprocess.Popen(["rsync", "--archive", "--delete-after", "--bwlimit=3M", f"{backup}/", REPOSITORY])
    assert_control(wait_until(lambda: any(REPOSITORY.glob(f".{path.name}.*")), 20, 0.02), f"rsync did not copy {path}")
    timer = cluster.run_command("image", "remove", "--pending", check=False) if should_run_timer else None
    assert_control(copy.wait() == 0, f"rsync exited with code {copy.returncode}")
    restore = cluster.run_command("cluster", "restore", check=False)
    restart_daemons(cluster)
    versions = list(list_versions(cluster))
    summary = (f"expected={[number]} actual={versions} timer: {timer and describe_result(timer)} "
               f"restore: {describe_result(restore)}")
    return versions == [number] and path.exists(), summary


def run_check():
    cluster = create_cluster(1)
    cluster.start_daemons()
    assert_control(*restore_in_place(cluster, 1, should_run_timer=False))
    is_restored, summary = restore_in_place(cluster, 31, should_run_timer=True)
    assert_property(is_restored, summary)
    return summary
