"""If the daemons answer `cluster restore`, no `host` command since the backup has to be repeated.

The trigger is that one host was resumed, and another retired, after the backup. The control's backup is newer.
"""

import json

from common import assert_control, assert_property
from repository_operations import create_backup, create_cluster, describe_result, publish_content, restore_backup


def list_host_states(cluster):
    return {host["name"]: host["state"] for host in json.loads(cluster.run_command("host", "list", "--json").stdout)}


def run_check():
    cluster = create_cluster(3)
    cluster.start_daemons()
    publish_content(cluster, 1)
    cluster.run_command("host", "drain", "host1", "--wait")
    backup = create_backup()
    cluster.run_command("host", "resume", "host1")
    cluster.run_command("host", "drain", "host2", "--wait")
    cluster.run_command("host", "remove", "host2")
    for role in ("node", "agent"):
        cluster.stop_daemon(role, 2)
    expected = list_host_states(cluster)
    control_backup = create_backup("control-backup")
    publish_content(cluster, 2)

    restore, status = restore_backup(cluster, control_backup)
    assert_control(status.returncode == 0 and list_host_states(cluster) == expected, describe_result(status))
    restore, status = restore_backup(cluster, backup)
    actual = list_host_states(cluster)
    summary = (f"hosts={actual}, expected {expected}; `status` had exit_code={status.returncode}; "
               f"`cluster restore` had {describe_result(restore)}")
    assert_property(all(state == expected.get(name) or name in restore.stderr for name, state in actual.items()),
                    summary)
    return summary
