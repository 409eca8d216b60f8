"""On a full array, the first prune after an upgrade frees space, also in a cluster of 70 hosts.

The catalog has no directory IDs, because no command has reached the agents yet.
"""

from pathlib import Path

from cluster import REPOSITORY
from common import MIB, assert_control, assert_property, mount_tmpfs, run_program, wait_until
from repository_operations import create_cluster, describe_result, list_versions, publish_content


def run_check():
    host_count = 70
    mount_tmpfs(REPOSITORY, 64 * MIB)
    cluster = create_cluster(host_count, agent_memory_mib=32)
    for content_id in (1, 2):
        publish_content(cluster, content_id)
    path = Path(list_versions(cluster)[1]["data_path"])
    cluster.start_daemon("node", 0)
    for host in range(host_count):
        cluster.start_daemon("agent", host)
    for host in range(host_count):
        is_ready = wait_until(lambda: cluster.run_desktop_command(host, "list", check=False).returncode == 0, 40)
        assert_control(is_ready, f"the agent of {host=} did not start")
    run_program("dd", "if=/dev/zero", f"of={REPOSITORY}/other-user", "bs=4k", check=False)
    results = [describe_result(cluster.run_command("image", "prune", "image", "--keep", 1, check=False)) for _ in range(2)]
    reserve_bytes = sum(reserve.stat().st_size for reserve in REPOSITORY.glob("catalog.reserve*"))
    assert_property(not path.exists(), f"{host_count=} {reserve_bytes=} {results}")
    return f"{host_count=} {results}"
