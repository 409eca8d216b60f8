"""On a full array without reserve files, `image prune` frees the space of killed publishes.

One publish is killed before it links its files. The trigger is another that is killed after that, because deleting
its files needs a catalog record.
"""

import contextlib

from cluster import REPOSITORY
from common import KIB, MIB, assert_control, assert_property, mount_tmpfs
from repository_operations import IMAGE_SIZE, create_cluster, create_source, describe_result, publish_content
from repository_syscall_faults import run_with_fault


def prune_full_array(cluster):
    for path in REPOSITORY.glob("catalog.reserve*"):
        path.unlink()
    with open(REPOSITORY / "other-user", "wb", buffering=0) as output, contextlib.suppress(OSError):
        while True:
            output.write(bytes(4 * KIB))
    prune = cluster.run_command("image", "prune", "image", "--keep", 1, check=False)
    (REPOSITORY / "other-user").unlink()
    return prune


def run_check():
    mount_tmpfs(REPOSITORY, 40 * MIB)
    cluster = create_cluster(1)
    cluster.start_daemons()
    publish_content(cluster, 1)
    for link_numbers, assert_condition in (((1,), assert_control), ((3, 1), assert_property)):
        for number in link_numbers:
            run_with_fault(["image", "publish", "image", create_source(1 + number)], "link,linkat", "signal=KILL", number)
        prune = prune_full_array(cluster)
        file_count = sum(path.stat().st_size == IMAGE_SIZE for path in REPOSITORY.iterdir())
        assert_condition(prune.returncode == 0 and file_count == 1, f"{file_count=} {describe_result(prune)}")

    run_with_fault(["image", "publish", "image", create_source(5)], "link,linkat", "signal=KILL", 3)
    prune = prune_full_array(cluster)
    assert_property(prune.returncode == 0, f"without any file to delete first, {describe_result(prune)}")
    return "the files were deleted"
