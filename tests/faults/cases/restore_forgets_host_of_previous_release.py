"""After a restore, a prune keeps the version of a running desktop whose host was added since the backup.

The other host is off from before that addition until after the restore. The added host runs throughout and reaches the
other host, but has release 0.4.0 and is not restarted. In the control, it is upgraded and restarted.
"""

import os
import signal
import time

from common import assert_control, assert_property, wait_until
from repository_operations import (create_backup, create_cluster, describe_result, list_versions, publish_content,
                                   replace_repository, run_desktop)
from cluster import get_socket_path

ROLES = ("node", "agent")


def prune_after_restore(cluster, added_host, should_restart):
    image = f"image{added_host}"
    for content_id in (1, 2):
        publish_content(cluster, 10 * added_host + content_id, image=image)
    backup = create_backup(f"backup{added_host}")
    stopped_daemons = list(cluster.processes)
    for daemon in stopped_daemons:
        cluster.stop_daemon(*daemon, signal.SIGTERM)
    cluster.add_host(added_host)
    for role in ROLES if added_host == 2 else ():
        cluster.binaries[role, added_host] = os.environ["BINARY_0_4"]
    for role in ROLES:
        cluster.start_daemon(role, added_host)
    arguments = (added_host, "create", "desktop", "--image", f"{image}@1")
    assert_control(wait_until(lambda: cluster.run_desktop_command(*arguments, check=False).returncode == 0, 40),
                   f"`desktop create` failed on {added_host=}")
    run_desktop(get_socket_path(added_host, "desktop"), should_write=True)
    replace_repository(backup)
    cluster.run_command("cluster", "restore")
    for daemon in stopped_daemons:
        cluster.start_daemon(*daemon)
    for role in ROLES if should_restart else ():
        cluster.restart_daemon(role, added_host, signal.SIGTERM)
    time.sleep(5 if should_restart else 60)
    status = cluster.run_command("status", check=False)
    prune = cluster.run_command("image", "prune", image, "--keep", 1, check=False)
    print({key: process.poll() for key, process in cluster.processes.items()})
    return 1 in list_versions(cluster, image), f"status: exit_code={status.returncode}; prune: {describe_result(prune)}"


def run_check():
    cluster = create_cluster(1)
    cluster.start_daemons()
    assert_control(*prune_after_restore(cluster, 1, should_restart=True))
    assert_property(*prune_after_restore(cluster, 2, should_restart=False))
    return "prune kept version=1"
