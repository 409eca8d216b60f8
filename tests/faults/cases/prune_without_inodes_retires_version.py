"""A removal takes effect completely or not at all: afterwards the version is either gone or bootable.

The trigger is that the repository's file system has no free inode. The control has free inodes.
"""

import contextlib
import itertools

from cluster import REPOSITORY
from common import assert_control, assert_property, run_program
from repository_operations import create_cluster, describe_result, list_versions, publish_content


def run_check():
    REPOSITORY.mkdir()
    run_program("mount", "-t", "tmpfs", "-o", "size=64M,nr_inodes=200", "tmpfs", REPOSITORY)
    cluster = create_cluster(1)
    cluster.start_daemons()
    for content_id in (1, 2, 3):
        publish_content(cluster, content_id)
    cluster.run_command("image", "prune", "image", "--keep", 2)
    assert_control(set(list_versions(cluster)) == {2, 3}, "the prune with free inodes kept version 1")

    with contextlib.suppress(OSError):
        for index in itertools.count():
            (REPOSITORY / f"other-user{index}").touch()
    (REPOSITORY / "other-user0").unlink()  # Unlike ext4, tmpfs counts a hard link as an inode.
    result = cluster.run_command("image", "prune", "image", "--keep", 1, check=False)
    cluster.run_command("image", "remove", "image@2", "--cancel", check=False)
    states = {number: version["state"] for number, version in list_versions(cluster).items()}
    summary = f"states={states} after `--cancel`; the prune had {describe_result(result)}"
    assert_property("retired" not in states.values(), summary)
    return summary
