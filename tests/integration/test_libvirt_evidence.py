"""The hook's checks of libvirt's files permit valid starts, and refuse the others."""

import os
import shutil

import pytest

from processes import wait_until

pytestmark = pytest.mark.release_only


def test_copy_of_the_last_save_resumes_but_a_snapshot_does_not(cluster, host):
    snapshot_path, save_path = cluster.directory / "snapshot", cluster.directory / "save"
    host.start_and_write()
    host.wait_for_run_metadata()
    host.run_virsh("snapshot-create-as", "guest", "first", "--no-metadata", "--memspec",
                   f"file={snapshot_path}")
    host.write_marker()
    host.run_virsh("save", "guest", save_path)
    host.agent.restart()
    assert "ran on" in host.get_virsh_error("restore", snapshot_path)
    copy_path = shutil.copy(save_path, cluster.directory / "copy")
    os.utime(copy_path, (0, int(save_path.stat().st_mtime)))
    host.run_virsh("restore", copy_path)
    assert host.has_write()


def test_power_on_succeeds_after_a_power_off_that_was_not_reported(host):
    host.start_and_write()
    host.hook_path.chmod(0o644)
    host.run_virsh("destroy", "guest")
    host.hook_path.chmod(0o755)
    host.start_and_write()


def test_restart_after_power_off_is_reverted_in_a_resumed_guest(host):
    host.start_and_write()
    host.run_virsh("managedsave", "guest")
    host.run_virsh("start", "guest")
    for _ in range(2):
        host.run_virsh("set-lifecycle-action", "guest", "poweroff", "restart", "--live")
        wait_until(lambda: "<on_poweroff>destroy" in host.run_virsh("dumpxml", "guest"))
    assert host.has_write()


def test_second_desktop_is_created_only_if_the_metadata_lists_it(cluster, host):
    xml = host.xml.replace("</devices>", f"""<disk type='network'>
        <source protocol='nbd' name='data'>
        <host transport='unix' socket='{host.agent.run_directory}/data.sock'/></source>
        <target dev='vdc'/></disk></devices>""")
    host.define_domain(xml)
    assert "desktop create data" in host.get_virsh_error("start", "guest")
    host.uri = cluster.create_desktop("data", "base")
    host.define_domain(host.attach_desktop("guest", xml))
    host.run_desktop_command("delete", "data")
    host.start_and_write()


def test_restore_succeeds_if_the_hook_script_discards_the_edited_xml(cluster, host):
    host.hook_path.write_text(host.hook_path.read_text().replace('"$@"', '"$@" >/dev/null'))
    host.start_and_write()
    host.wait_for_run_metadata()
    host.run_virsh("save", "guest", cluster.directory / "save")
    host.run_virsh("restore", cluster.directory / "save")
    assert host.has_write()
