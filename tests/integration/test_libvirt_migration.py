"""Offline migration succeeds, and live migration is refused."""

import re
import uuid

import pytest

from libvirt_host import GUEST_UUID
from local_cluster import MIB, connect_nbd

pytestmark = pytest.mark.release_only


def test_offline_migration_succeeds_and_the_leftover_desktop_is_reported(cluster, make_host):
    def get_reports():
        options = {"variables": source.libvirt.variables, "expected_code": None}
        return [source.run_desktop_command("list", **options).stderr,
                cluster.run_command("diagnose", "--run-directory", source.agent.run_directory,
                                    **options).stdout]

    source, destination = make_host(), make_host()
    destination.run_virsh("undefine", "guest")
    destination.run_desktop_command("delete", "guest")
    source.start_and_write()
    source.wait_for_run_metadata()
    source.run_virsh("destroy", "guest")
    assert not any("leftover" in report for report in get_reports())
    source.run_virsh("migrate", "--offline", "--persistent", "--undefinesource", "guest",
                     destination.libvirt.uri, f"unix://{cluster.directory}/migration")
    assert all("bootcache desktop delete guest" in report for report in get_reports())
    assert source.has_write()
    source.run_desktop_command("delete", "guest")
    assert not any("leftover" in report for report in get_reports())

    # Only these hosts differ in their run directories.
    xml = destination.run_virsh("dumpxml", "guest")
    destination.define_domain(
        xml.replace(str(source.agent.run_directory), str(destination.agent.run_directory)))
    destination.start_and_write()


def test_offline_migration_of_a_domain_defined_from_live_xml_names_the_remedy(cluster, make_host):
    source, destination = make_host(), make_host()
    source.start_and_write()
    source.wait_for_run_metadata()
    source.define_domain(source.run_virsh("dumpxml", "guest"))
    source.run_virsh("destroy", "guest")
    arguments = ["migrate", "--offline", "--persistent", "guest", destination.libvirt.uri,
                 f"unix://{cluster.directory}/migration"]
    assert "desktop config" in source.get_virsh_error(*arguments)
    source.define_domain(source.attach_desktop("guest", source.run_virsh("dumpxml", "guest")))
    source.run_virsh(*arguments)


@pytest.mark.parametrize("is_qemu_visible", [False, True])
def test_live_migration_without_the_run_label_is_refused(cluster, make_host, is_qemu_visible):
    prefix = ["unshare", "--map-root-user", "--pid", "--mount-proc", "--kill-child"]
    source, destination = make_host(), make_host(prefix=[] if is_qemu_visible else prefix)
    destination.run_virsh("start", "guest")
    destination.wait_for_run_metadata()
    destination.run_virsh("destroy", "guest")
    destination.write_marker()
    source.start_and_write()
    source.wait_for_run_metadata()
    path = cluster.directory / "migration.xml"
    xml = re.sub("<bootcache-run:run [^>]*>", "",
                 source.run_virsh("dumpxml", "--migratable", "guest"))
    path.write_text(xml.replace(str(source.agent.run_directory),
                                str(destination.agent.run_directory)))
    error = source.get_virsh_error("migrate", "--live", "--unsafe", "--xml", path, "guest",
                                   destination.libvirt.uri, f"unix://{cluster.directory}/migration")
    assert "migration and snapshot revert are unsupported" in error
    assert source.run_virsh("domstate", "guest").strip() == "running"
    assert source.has_write() and destination.has_write()
    destination.agent.kill()  # unshare does not forward SIGTERM.


def boot_copy(source, destination, domain_uuid=GUEST_UUID):
    """Power-cycle the domain of `source` on `destination`, and return its disk's first byte."""
    xml = source.xml.replace(str(source.agent.run_directory), str(destination.agent.run_directory))
    destination.run_virsh("undefine", "guest")
    destination.define_domain(xml.replace(str(GUEST_UUID), str(domain_uuid)))
    destination.run_virsh("start", "guest")
    with connect_nbd(destination.uri) as disk:
        value = disk.pread(1, 0)[0]
    destination.run_virsh("destroy", "guest")
    return value


def test_assignment_before_the_first_boot_follows_the_domain(cluster, make_host):
    source, destination = make_host(), make_host()
    cluster.publish_image("other", b"\x02" * MIB)
    source.run_desktop_command("reset", "guest", "--image", "other")
    assert boot_copy(source, destination) == 2


def test_domains_from_one_xml_keep_the_image_of_a_local_reset(cluster, make_host):
    source, destination = make_host(), make_host()
    cluster.publish_image("other", b"\x02" * MIB)
    assert boot_copy(source, destination, uuid.uuid4()) == 1
    destination.run_desktop_command("reset", "guest", "--image", "other")
    assert boot_copy(source, destination, uuid.uuid4()) == 2


def test_leftover_desktop_with_another_front_end_names_the_remedy(cluster, make_host):
    source, destination = make_host(), make_host()
    boot_copy(destination, destination, uuid.uuid4())
    source.run_desktop_command("delete", "guest")
    cluster.create_desktop("guest", "base", "--frontend", "vhost-user", agent=source.agent)
    source.xml = source.attach_desktop("guest", source.xml)
    with pytest.raises(AssertionError, match="desktop delete guest"):
        boot_copy(source, destination)


def test_assignment_before_the_definition_is_superseded_by_a_later_one(cluster, make_host):
    source, destination = make_host(), make_host()
    cluster.publish_image("base", b"\x02" * MIB, "--staged")
    source.run_virsh("undefine", "guest")
    source.run_desktop_command("reset", "guest", "--image", "base@2")
    assert boot_copy(source, destination) == 2
    cluster.run_command("image", "promote", "base@2")
    cluster.publish_image("base", b"\x03" * MIB)
    for host in (source, destination):
        host.run_desktop_command("reset", "guest", "--image", "base")
    cluster.run_command("image", "prune", "base", "--keep", 1)
    assert [entry["version"] for entry in cluster.run_json_command("image", "list")] == [3]


def test_assignment_to_a_leftover_desktop_follows_the_next_domain(cluster, make_host):
    source, destination = make_host(), make_host()
    cluster.publish_image("other", b"\x02" * MIB)
    former_uuid = uuid.uuid4()
    assert boot_copy(source, source, former_uuid) == 1
    source.run_virsh("undefine", "guest")
    source.define_domain(source.xml)
    source.run_desktop_command("reset", "guest", "--image", "other")
    assert boot_copy(source, destination, former_uuid) == 1
    assert boot_copy(source, destination) == 2


def test_returning_domain_keeps_its_image_after_its_desktop_served_another(cluster, host):
    cluster.publish_image("other", b"\x02" * MIB)
    first_xml = host.xml
    assert boot_copy(host, host) == 1
    host.run_virsh("undefine", "guest")
    second_xml = first_xml.replace(str(GUEST_UUID), str(uuid.uuid4()))
    host.define_domain(second_xml)
    host.run_desktop_command("reset", "guest", "--image", "other")
    host.xml = host.attach_desktop("guest", second_xml)
    assert boot_copy(host, host) == 2
    host.xml = first_xml
    assert boot_copy(host, host) == 1
