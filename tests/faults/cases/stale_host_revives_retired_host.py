"""A host that `cluster restore` has removed again stays removed, and removals complete.

The trigger is that another host was off while the first was retired, and returns after the restore. In the control,
that host has yet to return.
"""

import json
import time

from common import assert_control, assert_property
from repository_operations import (create_backup, create_cluster, describe_result, list_versions, publish_content,
                                   replace_repository, restart_daemons)

ROLES = ("node", "agent")


def list_host_states(cluster):
    return {host["name"]: host["state"] for host in json.loads(cluster.run_command("host", "list", "--json").stdout)}


def run_check():
    cluster = create_cluster(3)
    cluster.start_daemons()
    publish_content(cluster, 1)
    backup = create_backup()
    publish_content(cluster, 2)
    for role in ROLES:
        cluster.stop_daemon(role, 1)
    cluster.run_command("host", "drain", "host2")
    cluster.run_command("host", "remove", "host2")
    publish_content(cluster, 3)
    for role in ROLES:
        cluster.stop_daemon(role, 2)

    replace_repository(backup)
    restore = cluster.run_command("cluster", "restore")
    for role in ROLES:
        cluster.restart_daemon(role, 0)
    publish_content(cluster, 4)
    assert_control("host2" not in list_host_states(cluster), describe_result(restore))

    for role in ROLES:
        cluster.start_daemon(role, 1)
    time.sleep(5)
    status = restart_daemons(cluster)
    publish_content(cluster, 5)
    prune = cluster.run_command("image", "prune", "image", "--keep", 1, check=False)
    summary = f"hosts={list_host_states(cluster)}; prune: {describe_result(prune)}; status: {status.returncode}"
    assert_property("host2" not in list_host_states(cluster) and 1 not in list_versions(cluster), summary)
    return summary
