"""libvirt refuses each operation that would take the placeholder for the guest's disk."""

import pytest

pytestmark = pytest.mark.release_only

BACKUP_XML = """<domainbackup mode='{mode}'>{server}
  <disks><disk name='{device}' backup='yes' type='file'><{element} file='{path}'/></disk></disks>
</domainbackup>"""


def list_snapshot_commands(device, output_path):
    return [["snapshot-create-as", "guest", *options] for options in [
        [], ["--disk-only"], ["--diskspec", f"{device},snapshot=internal"],
        ["--disk-only", "--diskspec", f"{device},snapshot=external,file={output_path}"]]]


def list_block_job_commands(device, output_path):
    copy_command = ["blockcopy", "guest", device, output_path, "--wait", "--transient-job"]
    commands = [[*copy_command, "--format", "raw", "--finish"],
                [*copy_command, "--format", "qcow2", "--finish"],
                [*copy_command, "--format", "raw", "--pivot"],
                ["blockpull", "guest", device, "--wait"],
                ["blockcommit", "guest", device, "--active", "--wait"],
                ["blockresize", "guest", device, "2M"], ["backup-begin", "guest"]]
    server = f"<server transport='unix' socket='{output_path}.sock'/>"
    for mode, element in [("push", "target"), ("pull", "scratch")]:
        path = output_path.with_name(f"{mode}.xml")
        path.write_text(BACKUP_XML.format(mode=mode, server=server if mode == "pull" else "",
                                          device=device, element=element, path=output_path))
        commands.append(["backup-begin", "guest", path])
    return commands


def list_successful_commands(host, commands):
    return [command for command in commands
            if host.libvirt.run_virsh(*command, expected_code=None).returncode == 0]


@pytest.mark.parametrize("bus, device", [("virtio", "vda"), ("ide", "hda")])
def test_snapshots_and_block_jobs_are_refused(cluster, host, bus, device):
    host.xml = host.xml.replace('dev="vda" bus="virtio"', f'dev="{device}" bus="{bus}"')
    host.define_domain(host.make_command_line_xml())
    output_path = cluster.directory / "output"
    snapshot_commands = list_snapshot_commands(device, output_path)
    assert list_successful_commands(host, snapshot_commands) == []
    host.start_and_write()
    commands = snapshot_commands + list_block_job_commands(device, output_path)
    assert list_successful_commands(host, commands) == []

    host.agent.stop()
    assert "lock" in host.get_virsh_error(*list_block_job_commands(device, output_path)[0])
    host.agent.start()
    assert not output_path.exists()
    assert host.run_virsh("domstate", "guest").strip() == "running" and host.has_write()


def test_block_job_is_refused_without_the_guests_monitor(cluster, host):
    shell_path = cluster.directory / "libvirt0/sh"
    shell_path.write_text(
        '#!/bin/sh\ncase $* in *monitor-lifecycle*) exit ;; esac\nexec /bin/sh "$@"\n')
    shell_path.chmod(0o755)
    host.define_domain(host.make_command_line_xml())
    host.run_virsh("start", "guest")
    copy_command = list_block_job_commands("vda", cluster.directory / "output")[0]
    assert "lock" in host.get_virsh_error(*copy_command)


def test_migration_with_storage_is_refused(cluster, make_host):
    source, destination = make_host(), make_host()
    source.start_and_write()
    source.wait_for_run_metadata()
    for option in ["--copy-storage-all", "--copy-storage-inc"]:
        assert "cannot migrate" in source.get_virsh_error(
            "migrate", "--live", "--unsafe", option, "guest", destination.libvirt.uri,
            f"unix://{cluster.directory}/migration",
            "--disks-uri", f"unix://{cluster.directory}/disks")
    assert source.run_virsh("domstate", "guest").strip() == "running" and source.has_write()
