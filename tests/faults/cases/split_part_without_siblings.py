"""A later part of a split source is refused, also without the other parts. In the control, they are beside it."""

from common import MIB, WORK_DIRECTORY, assert_control, assert_property
from publish_sources import create_disk, find_wrong_publish, run_shell, start_cluster


def run_check():
    cluster = start_cluster()
    create_disk(WORK_DIRECTORY / "disk.img", 8 * MIB)
    # Unlike random bytes, text does not look encrypted.
    run_shell("seq 500000 | dd of=disk.img bs=1M seek=4 conv=notrunc; split -b 5M -d -a 3 disk.img part.img.")
    content = (WORK_DIRECTORY / "disk.img").read_bytes()
    part_path = WORK_DIRECTORY / "part.img.001"
    failure = find_wrong_publish(cluster, "control", part_path, content)
    assert_control(not failure, failure)

    part_path.with_suffix(".000").unlink()
    failure = find_wrong_publish(cluster, "single-part", part_path, content)
    assert_property(not failure, failure)
    return "the part was refused"
