"""`host drain --wait` succeeds only if the other nodes have the node's blocks, also if its files are damaged."""

import os

from cluster import Cluster
from common import MIB, WORK_DIRECTORY, assert_control, assert_property
from readpath_support import publish_random_image
from repository_operations import restart_daemons


def run_check():
    cluster = Cluster(3, has_prefetch=False)
    publish_random_image(cluster, "image", 256)
    cluster.start_daemons()
    cluster.run_command("image", "warm")
    for host, is_damaged, assert_condition in ((2, False, assert_control), (1, True, assert_property)):
        restart_daemons(cluster)  # Empties the memory tiers.
        cluster.wait_until_ready()
        if is_damaged:
            with min((WORK_DIRECTORY / f"node{host}").rglob("*.segment")).open("r+b") as segment:
                os.pwrite(segment.fileno(), bytes(MIB), MIB)
        drain_exit_code = cluster.run_command("host", "drain", f"host{host}", "--wait", check=False).returncode
        assert_control(is_damaged or drain_exit_code == 0, f"without damage, {drain_exit_code=}")
        check = cluster.run_command("image", "warm", "--check", check=False)
        summary = f"{is_damaged=}: {drain_exit_code=}, and `image warm --check` had exit_code={check.returncode}"
        assert_condition(drain_exit_code != 0 or check.returncode == 0, f"{summary}: {check.stderr}")
    return summary
