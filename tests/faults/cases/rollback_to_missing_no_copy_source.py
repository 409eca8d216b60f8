"""`image rollback` and `cluster restore` fail or warn if the new current version's --no-copy source is gone.

The control is a copied version whose data file is gone.
"""

from pathlib import Path

from common import WORK_DIRECTORY, assert_control, assert_property
from repository_operations import (create_backup, create_cluster, describe_result, list_versions, publish_content,
                                   restore_backup)


def run_check():
    cluster = create_cluster(1)
    cluster.start_daemons()
    publish_content(cluster, 1)
    publish_content(cluster, 2, "--no-copy")
    backup = create_backup()
    publish_content(cluster, 3)
    Path(list_versions(cluster)[1]["data_path"]).unlink()
    (WORK_DIRECTORY / "golden2.raw").unlink()
    control = cluster.run_command("image", "rollback", "image@1", check=False)
    assert_control(control.returncode == 1, describe_result(control))
    rollback = cluster.run_command("image", "rollback", "image", check=False)
    restore, _ = restore_backup(cluster, backup)
    summary = f"rollback: {describe_result(rollback)} restore: {describe_result(restore)}"
    assert_property(all("golden2.raw" in result.stderr for result in (rollback, restore)), summary)
    return summary
