"""A later part of a split source is refused under a disk's name. In the control, it has a part's name."""

from common import MIB, WORK_DIRECTORY, assert_control, assert_property
from publish_sources import create_disk, find_wrong_publish, start_cluster


def run_check():
    cluster = start_cluster()
    content = create_disk(WORK_DIRECTORY / "disk.img", 8 * MIB)
    for name, assert_condition in (("golden.img.001", assert_control), ("golden.img", assert_property)):
        (WORK_DIRECTORY / name).write_bytes(content[5 * MIB:])
        failure = find_wrong_publish(cluster, "image", WORK_DIRECTORY / name, content)
        assert_condition(not failure, failure)
    return "the part was refused"
