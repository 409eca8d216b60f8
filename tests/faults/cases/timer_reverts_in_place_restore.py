"""The removal timer neither deletes a restored version nor reverts a restore that `rsync --delete` makes in place.

The trigger is that the timer's command runs while rsync copies the data files that precede `catalog`. No removal is
pending. The control is the same restore without the timer.
"""

import subprocess
from pathlib import Path

from cluster import REPOSITORY
from common import assert_control, assert_property, wait_until
from repository_operations import (create_backup, create_cluster, describe_result, list_versions, publish_content,
                                   restart_daemons)


def restore_in_place(cluster, first_content_id, deletion_option, should_run_timer):
    """Return whether the backup's two versions are the only ones and intact, and a summary."""
    content_id = first_content_id
    while True:  # rsync copies files in the order of their names.
        numbers = [publish_content(cluster, content_id), publish_content(cluster, content_id + 1)]
        cluster.run_command("image", "prune", "image", "--keep", 2)
        content_id += 2
        paths = sorted(Path(list_versions(cluster)[number]["data_path"]) for number in numbers)
        if paths[1].name < "catalog":
            break
    backup = create_backup(f"backup{first_content_id}")
    publish_content(cluster, content_id)
    cluster.run_command("image", "prune", "image", "--keep", 1)

    copy = subprocess.Popen(["rsync", "--archive", deletion_option, "--bwlimit=3M", f"{backup}/", REPOSITORY])
    assert_control(wait_until(paths[0].exists, 20, 0.02), f"rsync did not copy {paths[0].name}")
    timer = cluster.run_command("image", "remove", "--pending", check=False) if should_run_timer else None
    assert_control(copy.wait() == 0, f"rsync exited with code {copy.returncode}")
    restore = cluster.run_command("cluster", "restore", check=False)
    restart_daemons(cluster)
    versions = list_versions(cluster)
    summary = (f"expected={numbers} actual={list(versions)} file_exists={[path.exists() for path in paths]} "
               f"timer: {timer and describe_result(timer)} restore: {describe_result(restore)}")
    return list(versions) == numbers and all(path.exists() for path in paths), summary


def run_check():
    cluster = create_cluster(1)
    cluster.start_daemons()
    assert_control(*restore_in_place(cluster, 1, "--delete", should_run_timer=False))
    assert_property(*restore_in_place(cluster, 30, "--delete", should_run_timer=True))
    assert_property(*restore_in_place(cluster, 60, "--delete-after", should_run_timer=True))
    return "both restores kept the backup's versions"
