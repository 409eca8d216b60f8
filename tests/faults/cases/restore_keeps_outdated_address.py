"""`cluster restore` takes a host's new address, although another host had that address in the backup.

host2 moves to a free address, and host1 to host2's former one. In the control, the names have the other order.
"""

import json
import time

from common import assert_control, assert_property
from repository_operations import create_backup, create_cluster, describe_result, replace_repository, restart_daemons


def get_ports(cluster):
    hosts = json.loads(cluster.run_command("host", "list", "--json").stdout)
    return {host["name"]: host["agent"].split(":")[1] for host in hosts}


def run_check():
    cluster = create_cluster(3)
    cluster.start_daemons()
    for first, second, port, assert_condition in ((1, 2, 13000, assert_control), (2, 1, 13001, assert_property)):
        backup = create_backup(f"backup{port}")
        former_port = get_ports(cluster)[f"host{first}"]
        for host, new_port in ((first, port), (second, former_port)):
            cluster.run_command("host", "add", f"host{host}", f"--agent=127.0.0.1:{new_port}", "--replace")
            time.sleep(1.6)
            cluster.restart_daemon("agent", host)
        cluster.wait_until_ready()
        expected = get_ports(cluster)
        replace_repository(backup)
        restore = cluster.run_command("cluster", "restore", check=False)
        status = restart_daemons(cluster)
        actual = get_ports(cluster)
        summary = f"{expected=} {actual=} status={status.returncode} restore: {describe_result(restore)}"
        assert_condition(actual == expected, summary)
    return summary
