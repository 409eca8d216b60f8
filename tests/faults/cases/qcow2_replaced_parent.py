"""A snapshot whose parent was replaced by a file with other content is refused."""

from common import MIB, WORK_DIRECTORY, assert_property
from publish_sources import assert_control_publish, create_disk, find_wrong_publish, run_shell, start_cluster


def run_check():
    cluster = start_cluster()
    content = create_disk(WORK_DIRECTORY / "disk.raw", 4 * MIB)
    snapshot_path = WORK_DIRECTORY / "snapshot.qcow2"
    run_shell("qemu-img convert -O qcow2 disk.raw parent.qcow2;"
              "qemu-img create -f qcow2 -b parent.qcow2 -F qcow2 snapshot.qcow2")
    assert_control_publish(cluster, "control", snapshot_path, content)

    run_shell("cp parent.qcow2 other.qcow2; qemu-io -c 'write -P 9 2M 1M' other.qcow2; mv other.qcow2 parent.qcow2")
    failure = find_wrong_publish(cluster, "replaced", snapshot_path, content)
    assert_property(not failure, failure)
    return "the snapshot was refused"
