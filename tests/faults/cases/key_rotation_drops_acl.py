"""A daemon that could read the key file before `key rotate` gets the new key, and can restart.

The trigger is that the daemons' user reads the file through an ACL entry. In the control, that user owns the file.
"""

import os

from cluster import KEY_FILE
from common import assert_control, assert_property, run_program, wait_until
from repository_operations import create_cluster
from service_account import SERVICE_ID, use_service_account


def rotate_key(cluster):
    """Return (whether `key prune` succeeds, the agent's exit code after a restart or None)."""
    cluster.run_command("key", "rotate")
    is_pruned = wait_until(lambda: cluster.run_command("key", "prune", check=False).returncode == 0, 5)
    cluster.restart_daemon("agent", 0)
    agent = cluster.processes["agent", 0]
    wait_until(lambda: agent.poll() is not None or cluster.run_command("status", check=False).returncode == 0, 15)
    return is_pruned, agent.poll()


def run_check():
    cluster = create_cluster(1)
    use_service_account(cluster)
    cluster.start_daemons()
    assert_control(rotate_key(cluster) == (True, None), "the rotation failed without an ACL")
    os.chown(KEY_FILE, 0, 0)
    run_program("setfacl", "--modify", f"user:{SERVICE_ID}:r", KEY_FILE)
    is_pruned, exit_code = rotate_key(cluster)
    summary = f"with an ACL, is_pruned={is_pruned}, and the restarted agent has exit_code={exit_code}"
    assert_property(is_pruned and exit_code is None, summary)
    return summary
