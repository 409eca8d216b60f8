"""`image rollback` goes back exactly one version on a full array, and leaves enough of the reserve for a prune.

Another user takes all free space before each command. In the control, the array has free space.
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
    cluster = create_cluster(1)
    cluster.start_daemons()
    for content_id in (1, 2, 3, 4):
        publish_content(cluster, content_id)
    for number, assert_condition in ((3, assert_control), (2, assert_property)):
        result = cluster.run_command("image", "rollback", "image", check=False)
        assert_condition(f"image@{number} is current" in result.stdout, f"expected {number=}: {describe_result(result)}")
        fill_array()
    result = cluster.run_command("image", "prune", "image", "--keep", 1, check=False)
    assert_property(sorted(list_versions(cluster)) == [2, 4], f"after the rollback: {describe_result(result)}")
    return "the rollback and the prune succeeded"
