"""A resume whose version a restored backup lacks is refused, and keeps the managed save image.

The trigger is a publish during an rsync backup, which then has the version's record but not its files. In the
control, the backup has both.
"""

import random

import nbd

from common import MIB, assert_control, assert_property
from libvirt_site import add_host, create_cluster
from repository_operations import create_backup, replace_repository, start_backup
from sectors import get_image_bytes

CONTENT = bytes(MIB) + random.Random(1).randbytes(31 * MIB)


def resume_after_restore(host, backup, offset):
    """Return (exit code of the resume, whether the managed save image remains, whether `offset` is readable)."""
    host.run_virsh("managedsave", "guest")
    replace_repository(backup)
    host.cluster.run_command("cluster", "restore")
    host.agent.restart()
    exit_code = host.try_virsh("start", "guest").returncode
    has_save_image = "guest" in host.run_virsh("list", "--all", "--with-managed-save")
    try:
        return exit_code, has_save_image, host.read_bytes(offset, 512) == CONTENT[offset:offset + 512]
    except nbd.Error:
        return exit_code, has_save_image, False


def run_check():
    cluster = create_cluster(get_image_bytes(0, 8 * MIB, 1))
    cluster.publish_image("base", get_image_bytes(0, 8 * MIB, 2))
    host = add_host(cluster)
    process, live_backup = start_backup("live-backup")
    cluster.publish_image("base", CONTENT)
    assert_control(not (live_backup / "catalog").exists(), "rsync copied the catalog before the publish completed")
    assert_control(process.wait() == 0, f"rsync exited with code {process.returncode}")
    host.agent.arguments += ["--read-retry-timeout", "3s"]
    host.start_and_write()
    host.wait_for_run_metadata()
    result = resume_after_restore(host, create_backup("complete-backup"), 16 * MIB)
    assert_control(result == (0, False, True), f"with the version's files in the backup, result={result}")
    exit_code, has_save_image, is_readable = resume_after_restore(host, live_backup, 31 * MIB)
    summary = f"virsh start: exit_code={exit_code} has_save_image={has_save_image} is_readable={is_readable}"
    assert_property(has_save_image or is_readable, summary)
    return summary
