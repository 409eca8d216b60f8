"""The removal timer deletes no file of a backup that `rsync --delete-after` is copying back.

The trigger is a removal that became pending after the backup, and that the timer completes before rsync replaces
`catalog`. A foreign file stands in for a large data file. In the control, the timer does not run.
"""

import os
import subprocess
from pathlib import Path

from cluster import REPOSITORY
from common import MIB, assert_control, assert_property, wait_until
from repository_operations import create_backup, create_cluster, list_versions, publish_content


def run_check():
    cluster = create_cluster(1)
    for content_id in (1, 2):
        publish_content(cluster, content_id)
    data_path = Path(list_versions(cluster)[1]["data_path"])
    backup = create_backup()
    for should_run_timer, assert_condition in ((False, assert_control), (True, assert_property)):
        (backup / "0-foreign").write_bytes(os.urandom(16 * MIB))
        cluster.run_command("image", "remove", "image@1", check=False)
        assert_control(list_versions(cluster)[1]["is_removal_pending"], "the removal is not pending")
        if should_run_timer:
            cluster.start_daemons()
        copy = subprocess.Popen(["rsync", "--archive", "--delete-after", "--bwlimit=3M", f"{backup}/", REPOSITORY])
        assert_control(wait_until(lambda: any(REPOSITORY.glob(".0-foreign.*")), 20, 0.02), "rsync copied no file")
        if should_run_timer:
            cluster.run_command("image", "remove", "--pending", check=False)
        assert_control(copy.wait() == 0, f"rsync exited with code {copy.returncode}")
        assert_condition(data_path.exists(), f"with {should_run_timer=}, the data file of version 1 is missing")
    return "the restored version has its data file"
