"""Unmodified libvirt runs a Linux guest, which verifies its disk, on a clone of an image file."""

import contextlib

import pytest

from clone_host import make_clone_host  # noqa: F401
from image_mount import (VerifyingReader, get_image_path, requires_fuse,  # noqa: F401
                         start_mounted_host)
from linux_guest import publish_guest_image
from local_cluster import MIB, make_image_bytes

pytestmark = [pytest.mark.release_only, requires_fuse]


def test_persistent_desktop_is_saved_reverted_copied_and_published(
        cluster, make_clone_host):  # noqa: F811
    def list_boots():
        boots = cluster.run_json_command("boot", "list")
        return [(boot["desktop"], boot["version"]) for boot in boots]

    host = make_clone_host()
    host.define_domain("linux")
    assert host.start_domain() == 1
    publish_guest_image(cluster, version=2)
    host.agent.restart()
    host.check_guest()

    host.run_virsh("managedsave", "alice")
    host.run_virsh("start", "alice")
    host.check_guest()
    host.run_virsh("snapshot-create-as", "alice", "before")
    host.check_guest()
    assert list_boots() == [("alice", 1)]
    host.run_virsh("snapshot-revert", "alice", "before")
    host.check_guest()
    # libvirt 11 reverts in a new QEMU, whose command line is that of a boot.
    earlier_boots = list_boots()
    assert earlier_boots in ([("alice", 1)], [("alice", 1)] * 2)
    host.run_virsh("snapshot-delete", "alice", "before")
    host.run_virsh("destroy", "alice")

    cluster.run_command("image", "publish", "linux", host.overlay_path)
    host.run_virsh("undefine", "alice")
    host.overlay_path.unlink()
    host.define_domain("linux@3")
    assert host.start_domain() == 2
    assert list_boots() == [*earlier_boots, ("alice", 3)]

    host.run_virsh("undefine", "alice")
    host.run_virsh("blockcopy", "alice", "vda", host.overlay_path.with_name("copy.qcow2"),
                   "--wait", "--pivot")
    assert str(host.agent.mount_directory) not in host.run_virsh("dumpxml", "alice")
    host.agent.kill()
    host.check_guest()


def test_guest_is_evacuated_under_load_even_onto_an_overlay_of_another_version(
        cluster, make_clone_host):  # noqa: F811
    source, destination = make_clone_host(), make_clone_host()
    source.define_domain("linux")
    assert source.start_domain() == 1
    publish_guest_image(cluster, version=2)
    destination.clone_image("linux@2")
    content = make_image_bytes(96 * MIB)
    cluster.publish_image("storm", content)

    with contextlib.ExitStack() as stack:
        for agent in cluster.agents:
            stack.enter_context(VerifyingReader(get_image_path(cluster, "storm", agent), content,
                                                "direct"))
        cluster.run_command("host", "drain", source.agent.name)
        source.migrate_domain(destination)
    source.agent.kill()
    destination.check_guest()
    print(destination.run_virsh("domjobinfo", "alice", "--completed"))
    assert destination.overlay_path.stat().st_size < 16 * MIB, "the base was copied too"
