"""A resume whose disk is gone is refused, and keeps the managed save image.

The trigger is the restore of a backup that lacks the saved guest's version. Publishing the same disk again would make
the guest resumable. In the control, the backup has the version.
"""

import nbd

from common import MIB, assert_control, assert_property
from libvirt_site import add_host, create_cluster
from repository_operations import create_backup, replace_repository

CONTENT = b"".join(bytes([value]) * (MIB // 16) for value in range(16, 32))


def resume_after_restore(host, backup):
    """Return (exit code of the resume, whether the managed save image remains, whether the disk is readable)."""
    host.run_virsh("managedsave", "guest")
    replace_repository(backup)
    host.cluster.run_command("cluster", "restore", expected_code=None)
    host.agent.restart()
    exit_code = host.try_virsh("start", "guest").returncode
    has_save_image = "guest" in host.run_virsh("list", "--all", "--with-managed-save")
    try:
        return exit_code, has_save_image, host.read_bytes(MIB - 512, 512) == CONTENT[-512:]
    except nbd.Error:
        return exit_code, has_save_image, False


def run_check():
    cluster = create_cluster()
    host = add_host(cluster)
    backup_without_version = create_backup("backup-without-version")
    cluster.publish_image("base", CONTENT)
    host.agent.arguments += ["--read-retry-timeout", "3s"]
    host.start_and_write()
    host.wait_for_run_metadata()
    result = resume_after_restore(host, create_backup("backup-with-version"))
    assert_control(result == (0, False, True), f"with the version in the backup, result={result}")
    exit_code, has_save_image, is_readable = resume_after_restore(host, backup_without_version)
    summary = f"virsh start: exit_code={exit_code} has_save_image={has_save_image} is_readable={is_readable}"
    assert_property(has_save_image or is_readable, summary)
    return summary
