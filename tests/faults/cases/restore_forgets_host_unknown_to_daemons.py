"""After a restore, a prune keeps the version of a desktop whose host was added since the backup.

The other hosts are off from before that addition until after the restore. In the control, they run.
"""

import signal

from common import assert_control, assert_property, wait_until
from repository_operations import create_backup, create_cluster, list_versions, publish_content, restore_backup

ROLES = ("node", "agent")


def is_added_host_protected(cluster, added_host, stopped_hosts):
    image = f"image{added_host}"
    for content_id in (1, 2):
        publish_content(cluster, 10 * added_host + content_id, image=image)
    backup = create_backup(f"backup{added_host}")
    stopped_daemons = [(role, host) for role in ROLES for host in stopped_hosts]
    for daemon in stopped_daemons:
        cluster.stop_daemon(*daemon, signal.SIGTERM)
    cluster.add_host(added_host)
    for role in ROLES:
        cluster.start_daemon(role, added_host)
    arguments = (added_host, "create", "desktop", "--image", f"{image}@1")
    assert_control(wait_until(lambda: cluster.run_desktop_command(*arguments, check=False).returncode == 0, 40),
                   f"`desktop create` failed on {added_host=}")
    if not stopped_hosts:
        cluster.run_command("image", "promote", f"{image}@2")  # Informs every daemon.
        cluster.wait_until_ready()
    for role in ROLES:
        cluster.stop_daemon(role, added_host, signal.SIGTERM)

    restore, _ = restore_backup(cluster, backup)
    assert_control(restore.returncode == 0, f"`cluster restore` failed: {restore.stderr}")
    for daemon in stopped_daemons + [(role, added_host) for role in ROLES]:
        cluster.start_daemon(*daemon)
    wait_until(lambda: cluster.run_command("status", check=False).returncode == 0, 40)
    cluster.run_command("image", "prune", image, "--keep", 1, check=False)
    return 1 in list_versions(cluster, image)


def run_check():
    cluster = create_cluster(1)
    cluster.start_daemons()
    assert_control(is_added_host_protected(cluster, 1, []), "prune deleted version=1 although a daemon knew host1")
    assert_property(is_added_host_protected(cluster, 2, [0, 1]),
                    "the restore forgot host2, and prune deleted version=1, which its desktop names")
    return "prune kept version=1"
