"""`cluster restore` takes every newer host from the running daemons, also one that was removed and added again.

The trigger is that the host was off at its `host remove`, before the backup. In the control, it was running.
A third such host is instead removed by force after the backup, and must not keep removals pending.
"""

import json
import signal
import time

from common import assert_control, assert_property
from repository_operations import (create_backup, create_cluster, describe_result, publish_content, restore_backup,
                                   run_desktop)

ROLES = ("node", "agent")


def run_check():
    cluster = create_cluster(4)
    cluster.start_daemons()
    for content_id in (2, 1):
        publish_content(cluster, content_id)
    cluster.run_command("host", "remove", "host1")
    for host in (1, 2, 3):
        for role in ROLES:
            cluster.stop_daemon(role, host, signal.SIGTERM)
    for name in ("host2", "host3"):
        cluster.run_command("host", "remove", name)
    backup = create_backup()
    cluster.run_command("host", "remove", "host3", "--force")
    for host in (1, 2):
        cluster.add_host(host)
        for role in ROLES:
            cluster.start_daemon(role, host)
    cluster.wait_until_ready()
    paths = {host: cluster.create_desktop(host, "desktop") for host in (1, 2)}
    time.sleep(2)
    restore, status = restore_backup(cluster, backup)
    names = [host["name"] for host in json.loads(cluster.run_command("host", "list", "--json").stdout)]
    assert_control("host1" in names and run_desktop(paths[1])[0] == 1, describe_result(restore))
    assert_property("host2" in names and run_desktop(paths[2])[0] == 1, f"{names=} {describe_result(restore)}")
    removal = cluster.run_command("image", "remove", "image@1", check=False)
    assert_property(removal.returncode == 0 and status.returncode == 0, describe_result(removal))
    return f"{names=}"
