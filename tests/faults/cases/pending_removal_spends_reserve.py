"""A removal that became pending on a full array completes once the host is back.

Another user takes all free space before each command. In the control, no host is off.
"""

import contextlib

from cluster import REPOSITORY
from common import KIB, MIB, assert_control, assert_property, mount_tmpfs
from repository_operations import create_cluster, describe_result, list_versions, publish_content


def fill_array():
    with open(REPOSITORY / "other-user", "ab", buffering=0) as output, contextlib.suppress(OSError):
        while True:
            output.write(bytes(4 * KIB))


def run_check():
    mount_tmpfs(REPOSITORY, 64 * MIB)
    cluster = create_cluster(2)
    cluster.start_daemons()
    for content_id in (1, 2, 3):
        publish_content(cluster, content_id)
    fill_array()
    result = cluster.run_command("image", "prune", "image", "--keep", 2, check=False)
    assert_control(1 not in list_versions(cluster), describe_result(result))

    cluster.stop_daemon("agent", 1)
    fill_array()
    result = cluster.run_command("image", "prune", "image", "--keep", 1, check=False)
    print(describe_result(result))
    reserve_count = len(list(REPOSITORY.glob("catalog.reserve*")))
    cluster.start_daemon("agent", 1)
    cluster.wait_until_ready()
    fill_array()
    result = cluster.run_command("image", "remove", "--pending", check=False)
    rollback = cluster.run_command("image", "rollback", "image", check=False)
    assert_property(2 not in list_versions(cluster),
                    f"{reserve_count=}; removal: {describe_result(result)}; rollback: {describe_result(rollback)}")
    return "the pending removal completed"
