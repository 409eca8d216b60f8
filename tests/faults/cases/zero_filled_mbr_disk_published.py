"""An interrupted download into a preallocated file is refused, also if the disk has an MBR and thus no footer."""

from common import MIB, WORK_DIRECTORY, assert_property
from publish_sources import assert_control_publish, create_disk, find_wrong_publish, start_cluster
from truncated_source_published import zero_second_half


def run_check():
    cluster = start_cluster()
    path = WORK_DIRECTORY / "disk.img"
    content = create_disk(path, 8 * MIB)
    assert_control_publish(cluster, "control", path, content)
    zero_second_half(path)
    failure = find_wrong_publish(cluster, "zero-filled", path, content)
    assert_property(not failure, failure)
    return "the source was refused"
