"""Unmodified libvirt runs a Linux guest, which verifies its disk, on a clone of an image file."""

import contextlib

import pytest

from image_mount import (VerifyingReader, get_image_path, requires_fuse,  # noqa: F401
                         start_mounted_host)
from linux_guest import GuestConsole, publish_guest_image
from local_cluster import MIB, make_image_bytes
from private_libvirt import PrivateLibvirt, can_create_namespaces

pytestmark = [pytest.mark.release_only, requires_fuse]

DOMAIN_XML = """<domain type='qemu'>
  <name>alice</name>
  <memory unit='MiB'>192</memory>
  <os><type arch='x86_64'>hvm</type></os>
  <devices>
    {disk}
    <serial type='file'><source path='{console_path}' append='on'/></serial>
    <memballoon model='none'/>
  </devices>
</domain>"""


class CloneHost:
    """Its libvirt sees this host's mount and overlays at the paths that the first host has."""

    def __init__(self, cluster, agent):
        self._cluster = cluster
        self.agent = agent
        self.overlay_path = agent.run_directory.with_name("overlays") / "alice.qcow2"
        self.overlay_path.parent.mkdir()
        first_agent = cluster.agents[0]
        self.libvirt = PrivateLibvirt(cluster, f"libvirt-{agent.name}", [
            "--bind", agent.mount_directory, first_agent.mount_directory,
            "--bind", self.overlay_path.parent, first_agent.run_directory.with_name("overlays")])

    def run_virsh(self, *arguments):
        return self.libvirt.run_virsh(*arguments).stdout

    def clone_image(self, image):
        return self._cluster.run_command("image", "clone", image, self.overlay_path,
                                         "--run-directory", self.agent.run_directory).stdout

    def define_domain(self, image):
        xml_path = self._cluster.directory / "alice.xml"
        console_path = self._cluster.directory / "console.txt"
        disk = self.clone_image(image)
        xml_path.write_text(DOMAIN_XML.format(disk=disk, console_path=console_path))
        self.run_virsh("define", "--validate", xml_path)

    def open_console(self):
        return GuestConsole(self._cluster.directory / "console.txt")

    def start_domain(self):
        """Return the number of boots that the disk has recorded."""
        console = self.open_console()
        self.run_virsh("start", "alice")
        return console.wait_for_boot()

    def check_guest(self):
        """The guest compares its disk with the checksums of the image and of its own writes."""
        assert self.open_console().wait_for_verification() == {1}


@pytest.fixture
def make_clone_host(cluster, start_mounted_host):  # noqa: F811
    if not can_create_namespaces():
        pytest.skip("needs user namespaces")
    publish_guest_image(cluster, version=1)
    return lambda: CloneHost(cluster, start_mounted_host())


def test_persistent_desktop_is_saved_reverted_copied_and_published(cluster, make_clone_host):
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
        cluster, make_clone_host):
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
        source.run_virsh("migrate", "--live", "--copy-storage-inc", "--persistent",
                         "--undefinesource", "alice", destination.libvirt.uri,
                         "--migrateuri", f"unix://{cluster.directory}/memory",
                         "--disks-uri", f"unix://{cluster.directory}/disks")
    source.agent.kill()
    destination.check_guest()
    print(destination.run_virsh("domjobinfo", "alice", "--completed"))
    assert destination.overlay_path.stat().st_size < 16 * MIB, "the base was copied too"
