"""Saved memory resumes only on the disk that it left."""

import re
import subprocess

import nbd
import pytest

from libvirt_host import DOMAIN_XML, MARKER, MARKER_OFFSET
from local_cluster import connect_nbd

pytestmark = pytest.mark.release_only


@pytest.mark.parametrize("is_other_guest_saved", [False, True])
def test_restore_is_refused_on_another_host(cluster, make_host, is_other_guest_saved):
    source, other = make_host(), make_host()
    other.start_and_write()
    if is_other_guest_saved:
        other.run_virsh("save", "guest", cluster.directory / "other.save")
    else:
        other.run_virsh("destroy", "guest")
    source.start_and_write()
    if is_other_guest_saved:
        source.wait_for_run_metadata()
    path = cluster.directory / "guest.save"
    source.run_virsh("save", "guest", path)
    assert "does not have the disk" in other.get_virsh_error("restore", path)
    source.run_virsh("restore", path)
    assert source.has_write()


def test_save_image_is_refused_after_the_guest_has_run_again(cluster, host):
    older, newer = cluster.directory / "older.save", cluster.directory / "newer.save"
    host.start_and_write()
    host.wait_for_run_metadata()
    host.run_virsh("save", "guest", older)
    host.run_virsh("restore", older)
    host.run_virsh("save", "guest", newer)
    assert "epoch=1" in host.get_virsh_error("restore", older)
    host.run_virsh("restore", newer)
    host.run_virsh("destroy", "guest")
    assert "does not have the disk" in host.get_virsh_error("restore", newer)


def test_restore_with_replaced_xml_needs_the_run_of_the_last_save(cluster, host):
    older, newer = cluster.directory / "older.save", cluster.directory / "newer.save"
    xml_path = cluster.directory / "restore.xml"
    host.start_and_write()
    host.wait_for_run_metadata()
    host.run_virsh("save", "guest", older)
    host.run_virsh("restore", older)
    host.run_virsh("save", "guest", newer)
    host.agent.restart()
    older_xml, newer_xml = (host.run_virsh("save-image-dumpxml", path) for path in [older, newer])
    for xml in [re.sub("<bootcache-run:run [^>]*>", "", older_xml), older_xml]:
        xml_path.write_text(xml)
        assert "epoch=2" in host.get_virsh_error("restore", older, "--xml", xml_path)
    xml_path.write_text(newer_xml)
    host.run_virsh("restore", newer, "--xml", xml_path)
    assert host.has_write()


def test_transient_domain_without_a_uuid_is_created_again_unless_it_is_saved(cluster, host):
    xml_path, save_path = cluster.directory / "transient.xml", cluster.directory / "guest.save"
    host.run_virsh("undefine", "guest")
    xml_path.write_text(host.attach_desktop("guest", re.sub("<uuid>.*", "", DOMAIN_XML)))
    for stop_arguments in [["destroy", "guest"], ["save", "guest", save_path]]:
        host.run_virsh("create", xml_path)
        assert not host.has_write()
        with connect_nbd(host.uri) as disk:
            disk.pwrite(MARKER, MARKER_OFFSET)
        host.run_virsh(*stop_arguments)
        host.agent.restart()
    assert "--force" in host.get_virsh_error("create", xml_path)
    host.run_virsh("restore", save_path)
    assert host.has_write()


@pytest.mark.parametrize("is_managed", [False, True])
def test_disk_of_a_saved_guest_changes_only_by_force(cluster, host, is_managed):
    path = cluster.directory / "guest.save"
    host.start_and_write()
    host.run_virsh(*["managedsave", "guest"] if is_managed else ["save", "guest", path])
    host.agent.restart()
    for command in ["reset", "delete"]:
        assert "--force" in host.run_desktop_command(command, "guest", expected_code=1).stderr
    if not is_managed:
        assert "--force" in host.get_virsh_error("start", "guest")
    with connect_nbd(host.uri) as disk, pytest.raises(nbd.Error):
        disk.zero(len(MARKER), MARKER_OFFSET)
    assert host.has_write()

    host.run_desktop_command("reset", "guest", "--force")
    subprocess.run(["qemu-img", "info", host.uri], check=True, capture_output=True)
    resume = ["start", "guest"] if is_managed else ["restore", path]
    assert "does not have the disk" in host.get_virsh_error(*resume)


def test_power_on_after_removing_the_managed_save_gets_a_clean_disk(host):
    host.start_and_write()
    host.run_virsh("managedsave", "guest")
    host.run_virsh("managedsave-remove", "guest")
    host.start_and_write()


def test_guest_resumes_although_its_managed_save_was_not_reported(host):
    host.start_and_write()
    host.hook_path.chmod(0o644)
    host.run_virsh("managedsave", "guest")
    host.hook_path.chmod(0o755)
    host.run_virsh("start", "guest")
    assert host.has_write()


def test_managed_save_survives_a_start_while_the_agent_is_down(host):
    host.start_and_write()
    host.run_virsh("managedsave", "guest")
    host.agent.stop()
    host.hook_path.write_text(host.hook_path.read_text().replace(" -- ", " --agent-timeout 1s -- "))
    assert "check that an agent is running" in host.get_virsh_error("start", "guest")
    host.agent.start()
    host.run_virsh("start", "guest")
    assert host.has_write()


def test_restore_that_fails_can_be_repeated(cluster, host):
    path, truncated_path = cluster.directory / "guest.save", cluster.directory / "truncated.save"
    host.start_and_write()
    host.wait_for_run_metadata()
    host.run_virsh("save", "guest", path)
    truncated_path.write_bytes(path.read_bytes()[:path.stat().st_size // 2])
    host.get_virsh_error("restore", truncated_path)
    host.run_desktop_command("reset", "guest", expected_code=1)
    host.run_virsh("restore", path)
    assert host.has_write()


def test_restore_whose_failure_was_not_reported_can_be_repeated(cluster, host):
    path = cluster.directory / "guest.save"
    host.start_and_write()
    host.wait_for_run_metadata()
    host.run_virsh("save", "guest", path)
    hook = host.hook_path.read_text()
    host.hook_path.write_text(hook.replace(
        "\n", "\ncase $2 in started | stopped | release) exit 1 ;; esac\n", 1))
    host.get_virsh_error("restore", path)
    host.hook_path.write_text(hook)
    assert "--force" in host.get_virsh_error("start", "guest")
    host.run_desktop_command("reset", "guest", expected_code=1)
    host.run_virsh("restore", path)
    assert host.has_write()
