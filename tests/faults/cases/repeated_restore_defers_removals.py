"""Repeating `cluster restore` on a repository that no backup has replaced since does not defer removals.

The daemons witness the first restore, and restart. In the control, the command is not repeated.
"""

from common import assert_control, assert_property
from repository_operations import (create_backup, create_cluster, describe_result, list_versions, publish_content,
                                   restart_daemons, restore_backup)


def run_check():
    cluster = create_cluster(1)
    cluster.start_daemons()
    for content_id in (1, 2, 3):
        publish_content(cluster, content_id)
    backup = create_backup()
    publish_content(cluster, 4)
    restore_backup(cluster, backup)
    removal = cluster.run_command("image", "remove", "image@1", check=False)
    assert_control(removal.returncode == 0, describe_result(removal))

    restart_daemons(cluster)
    cluster.run_command("cluster", "restore")
    restart_daemons(cluster)
    removal = cluster.run_command("image", "remove", "image@2", check=False)
    assert_property(2 not in list_versions(cluster), describe_result(removal))
    return "the version was removed"
