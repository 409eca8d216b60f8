"""After a restore, a prune keeps the version of a desktop whose host was added since the backup, and is off.

No running daemon has known that host. In the control, the prune precedes the restore.
"""

import signal

from common import assert_control, assert_property, wait_until
from repository_operations import create_backup, create_cluster, list_versions, publish_content, replace_repository


def is_version_kept(cluster):
    cluster.run_command("image", "prune", "image", "--keep", 1, check=False)
    return 1 in list_versions(cluster)


def run_check():
    cluster = create_cluster(1)
    for content_id in (1, 2):
        publish_content(cluster, content_id)
    backup = create_backup()
    cluster.add_host(1)
    cluster.start_daemon("agent", 1)
    arguments = (1, "create", "desktop", "--image", "image@1")
    assert_control(wait_until(lambda: cluster.run_desktop_command(*arguments, check=False).returncode == 0, 40),
                   "`desktop create` failed")
    assert_control(is_version_kept(cluster), "prune deleted version=1 before the restore")
    cluster.stop_daemon("agent", 1, signal.SIGTERM)

    replace_repository(backup)
    cluster.run_command("cluster", "restore")
    for role in ("node", "agent"):
        cluster.start_daemon(role, 0)
    cluster.wait_until_ready()
    assert_property(is_version_kept(cluster), "the restore forgot host1, and prune deleted version=1")
    return "prune kept version=1"
