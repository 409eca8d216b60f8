"""If a host is off, `image prune` exits 0 and its removals stay pending, until the timer completes them.

The trigger is that the repository's file system has no free block, although `catalog.reserve` exists.
"""

import contextlib

from cluster import REPOSITORY
from common import KIB, MIB, assert_control, assert_property, mount_tmpfs
from repository_operations import create_cluster, describe_result, list_versions, publish_content


def prune_with_stopped_agent(cluster):
    """Return the prune's result, and the number of versions after the timer's next run with all hosts on."""
    cluster.stop_daemon("agent", 1)
    result = cluster.run_command("image", "prune", "image", "--keep", 1, check=False)
    cluster.start_daemon("agent", 1)
    cluster.wait_until_ready()
    cluster.run_command("image", "remove", "--pending", check=False)
    return result, len(list_versions(cluster))


def run_check():
    mount_tmpfs(REPOSITORY, 64 * MIB)
    cluster = create_cluster(2)
    cluster.start_daemons()
    for content_id in (1, 2):
        publish_content(cluster, content_id)
    result, version_count = prune_with_stopped_agent(cluster)
    assert_control(result.returncode == 0 and version_count == 1, f"with free space: {describe_result(result)}")

    publish_content(cluster, 3)
    with open(REPOSITORY / "other-user", "wb", buffering=0) as output, contextlib.suppress(OSError):
        while True:
            output.write(bytes(4 * KIB))
    result, version_count = prune_with_stopped_agent(cluster)
    summary = f"version_count={version_count} after the timer, expected 1; the prune had {describe_result(result)}"
    assert_property(result.returncode == 0 and version_count == 1, summary)
    return summary
