"""A prune deletes the files of a publish that was killed before its record.

In the control, the command is killed before the files have their final names.
"""

from cluster import REPOSITORY
from common import assert_control, assert_property
from repository_operations import IMAGE_SIZE, create_cluster, create_source, list_versions, publish_content
from repository_syscall_faults import run_with_fault


def run_check():
    cluster = create_cluster(1)
    cluster.start_daemons()
    publish_content(cluster, 1)
    # The links are those of the map, the data and the claim.
    for link_number, assert_condition in ((1, assert_control), (3, assert_property)):
        version = publish_content(cluster, 10 + link_number)
        run_with_fault(["image", "publish", "image", create_source(2)], "link,linkat", "signal=KILL", link_number)
        cluster.run_command("image", "prune", "image", "--keep", 1)
        assert_control(list(list_versions(cluster)) == [version], f"expected only {version=} after the prune")
        file_count = sum(path.stat().st_size == IMAGE_SIZE for path in REPOSITORY.iterdir())
        assert_condition(file_count == 1, f"after a kill at {link_number=}, the repository has {file_count} data files")
    return "the files were deleted"
