"""After the upgrade steps, `image rollback` and `image prune` work on a full array.

The trigger is a repository that release 0.3.0 created. In the control, `cluster init` has run again.
"""

import contextlib
import os

import cluster as cluster_module
from cluster import BINARY, REPOSITORY
from common import KIB, MIB, assert_control, assert_property, mount_tmpfs
from repository_operations import create_cluster, describe_result, list_versions, publish_content


def prune_full_array(cluster, keep_count):
    with open(REPOSITORY / "other-user", "ab", buffering=0) as output, contextlib.suppress(OSError):
        while True:
            output.write(bytes(4 * KIB))
    result = cluster.run_command("image", "prune", "image", "--keep", keep_count, check=False)
    (REPOSITORY / "other-user").unlink()
    return len(list_versions(cluster)) == keep_count, describe_result(result)


def run_check():
    mount_tmpfs(REPOSITORY, 64 * MIB)
    cluster_module.BINARY = os.environ["BINARY_0_3"]
    cluster = create_cluster(1)
    publish_content(cluster, 1)
    cluster_module.BINARY = BINARY
    cluster.start_daemons()
    cluster.run_command("image", "promote", "image@1")  # The last upgrade step.
    for content_id in (2, 3):
        publish_content(cluster, content_id)
    is_pruned, summary = prune_full_array(cluster, 2)
    cluster.run_command("cluster", "init")
    assert_control(*prune_full_array(cluster, 1))
    assert_property(is_pruned, summary)
    return summary
