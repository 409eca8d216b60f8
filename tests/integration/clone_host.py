"""Hosts whose unmodified libvirt runs Linux guests on clones of image files."""

import pytest

from linux_guest import GuestConsole, publish_guest_image
from private_libvirt import PrivateLibvirt, can_create_namespaces

DOMAIN_XML = """<domain type='qemu'>
  <name>{name}</name>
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

    def clone_image(self, image, name="alice"):
        return self._cluster.run_command("image", "clone", image, self.overlay_path.with_stem(name),
                                         "--run-directory", self.agent.run_directory).stdout

    def define_domain(self, image, name="alice"):
        xml_path = self._cluster.directory / f"{name}.xml"
        console_path = self._cluster.directory / f"{name}.console"
        disk = self.clone_image(image, name)
        xml_path.write_text(DOMAIN_XML.format(name=name, disk=disk, console_path=console_path))
        self.run_virsh("define", "--validate", xml_path)

    def open_console(self, name="alice"):
        return GuestConsole(self._cluster.directory / f"{name}.console")

    def start_domain(self):
        """Return the number of boots that the disk has recorded."""
        console = self.open_console()
        self.run_virsh("start", "alice")
        return console.wait_for_boot()

    def migrate_domain(self, destination, name="alice"):
        socket_uri = f"unix://{self._cluster.directory}/{name}"
        self.run_virsh("migrate", "--live", "--copy-storage-inc", "--persistent",
                       "--undefinesource", name, destination.libvirt.uri,
                       "--migrateuri", f"{socket_uri}.memory", "--disks-uri", f"{socket_uri}.disks")

    def check_guest(self, name="alice"):
        """The guest compares its disk with the checksums of the image and of its own writes."""
        assert self.open_console(name).wait_for_verification() == {1}


@pytest.fixture
def make_clone_host(cluster, start_mounted_host):
    if not can_create_namespaces():
        pytest.skip("needs user namespaces")
    publish_guest_image(cluster, version=1)
    return lambda: CloneHost(cluster, start_mounted_host())
