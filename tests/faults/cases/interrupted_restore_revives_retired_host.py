"""A `cluster restore` that fails and is repeated leaves a retired host removed.

The host is retired after the backup. The trigger is ENOSPC at the command's last record. The controls are the same
error at each earlier record.
"""

import json

from common import assert_control, assert_property
from repository_operations import create_backup, create_cluster, publish_content, replace_repository, restart_daemons
from repository_syscall_faults import run_with_fault


def run_check():
    cluster = create_cluster(1)
    cluster.start_daemons()
    publish_content(cluster, 1)
    for record_number in range(1, 12):
        host = 10 + record_number
        cluster.add_host(host)
        backup = create_backup(f"backup{host}")
        cluster.run_command("host", "remove", f"host{host}", "--force")
        publish_content(cluster, host)
        replace_repository(backup)
        result = run_with_fault(["cluster", "restore"], "link,linkat", "error=ENOSPC", record_number)
        if result.returncode == 0:
            assert_control(record_number > 1, "no fault was injected")
            return f"the host stayed removed after a failure at each of {record_number - 1} records"
        cluster.run_command("cluster", "restore")
        status = restart_daemons(cluster)
        names = [entry["name"] for entry in json.loads(cluster.run_command("host", "list", "--json").stdout)]
        assert_property(names == ["host0"], f"after a failure at {record_number=}: {names=} status={status.returncode}")
