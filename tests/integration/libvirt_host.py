"""A host with a real libvirt daemon, and its fixtures.

The guests run only their firmware. A second NBD client makes the guest's write.
"""

import re
import uuid
from pathlib import Path

import pytest

from local_cluster import BOOTCACHE, MIB, connect_nbd
from private_libvirt import PrivateLibvirt, can_create_namespaces
from processes import wait_until

DOMAIN_XML = """<domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
  <name>guest</name>
  <uuid>{uuid}</uuid>
  <memory unit='MiB'>32</memory>
  <os><type arch='x86_64'>hvm</type></os>
  <devices><disk type='file' device='disk'><target dev='vda' bus='virtio'/></disk></devices>
</domain>"""
GUEST_UUID = uuid.uuid4()
MARKER, MARKER_OFFSET = b"written", MIB // 2


class Host:
    """An agent with the desktop "guest", and a libvirt daemon with the domain "guest"."""

    def __init__(self, cluster, index=0, is_release_0_1_xml=False):
        self.cluster = cluster
        self.agent = cluster.agents[index]
        name = f"libvirt{index}"
        self.hook_path = cluster.directory / name / "etc/hooks/qemu.d/libvirt-hook"
        cluster.environment["BOOTCACHE_RUN_DIRECTORY"] = str(self.agent.run_directory)
        cluster.environment["BOOTCACHE_DATA_DIRECTORY"] = str(self.agent.data_directory)
        self.libvirt = PrivateLibvirt(cluster, name)
        self.uri = cluster.create_desktop("guest", "base", agent=self.agent)
        self.xml = self.attach_desktop("guest", DOMAIN_XML.format(uuid=GUEST_UUID))
        if is_release_0_1_xml:
            self.xml = re.sub(r' domain-uuid="[^"]*"', "", self.xml)
        self.define_domain(self.xml)

    def run_desktop_command(self, *arguments, **options):
        return self.cluster.run_desktop_command(*arguments, agent=self.agent, **options)

    def attach_desktop(self, desktop_id, xml, *options):
        arguments = ["config", desktop_id, "--domain", "-", *options]
        return self.run_desktop_command(*arguments, input_text=xml).stdout

    def make_command_line_xml(self):
        return self.attach_desktop("guest", self.xml, "--target-version", "9.0")

    def make_native_xml(self):
        xml = self.attach_desktop("guest", self.xml, "--target-version", "11.3")
        return re.sub("<reconnect [^>]*>", "", xml)  # libvirt 9.0 lacks it.

    def run_virsh(self, *arguments):
        return self.libvirt.run_virsh(*arguments).stdout

    def get_virsh_error(self, *arguments):
        return self.libvirt.run_virsh(*arguments, expected_code=1).stderr

    def define_domain(self, xml):
        path = self.cluster.directory / "domain.xml"
        path.write_text(xml)
        self.run_virsh("define", "--validate", path)

    def define_clone(self):
        """Like virt-clone, which keeps the metadata and every disk that it cannot copy."""
        xml = self.xml.replace("<name>guest<", "<name>clone<")
        self.define_domain(xml.replace(f"<uuid>{GUEST_UUID}<", f"<uuid>{uuid.uuid4()}<"))

    def write_other_hook(self, name, script):
        path = self.hook_path.with_name(name)
        path.write_text(f"#!/bin/sh\ncat >/dev/null\n{script}\n")
        path.chmod(0o755)
        return path

    def disable_monitors(self):
        """Keep the hook from starting monitors, with a wrapper for its shell. Return its path."""
        path = Path(self.libvirt.variables["HOME"]) / "sh"
        path.write_text(
            '#!/bin/sh\ncase $* in *monitor-lifecycle*) exit ;; esac\nexec /bin/sh "$@"\n')
        path.chmod(0o755)
        return path

    def start_and_write(self):
        self.run_virsh("start", "guest")
        assert not self.has_write()
        self.write_marker()

    def write_marker(self):
        with connect_nbd(self.uri) as disk:
            disk.pwrite(MARKER, MARKER_OFFSET)

    def wait_for_run_metadata(self):
        wait_until(lambda: "boot-id" in self.run_virsh("dumpxml", "guest"), "the run's metadata")

    def has_write(self):
        with connect_nbd(self.uri) as disk:
            return disk.pread(len(MARKER), MARKER_OFFSET) == MARKER

    def require_release(self, release):
        actual = re.search(r"daemon: (\d+)\.(\d+)", self.run_virsh("version", "--daemon"))
        if tuple(map(int, actual.groups())) < release:
            pytest.skip(f"needs libvirt {release}")


@pytest.fixture
def make_host(cluster):
    if not can_create_namespaces():
        pytest.skip("this machine does not permit user namespaces")
    cluster.publish_image("base", b"\x01" * MIB)

    def make_host(program=BOOTCACHE, prefix=(), **options):
        [agent] = cluster.register_host(roles=["agent"])
        agent.arguments[:1] = [*prefix, program]
        agent.start()
        return Host(cluster, len(cluster.agents) - 1, **options)

    return make_host


@pytest.fixture
def host(make_host):
    return make_host()
