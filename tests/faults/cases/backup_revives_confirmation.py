"""A confirmation that a backup brings back does not delete a version that its host has booted after a cancellation.

Host 0 is off during the cancellation, and host 1 afterwards, so no running daemon knows the lost record. The timer runs
after a reverted snapshot and `cluster restore`, and after copied files without that command.
"""

from cluster import REPOSITORY
from common import assert_control, assert_property
from pending_removals import start_host, start_pending_removal, stop_host, try_boot
from repository_operations import create_backup, list_versions, replace_repository


def run_check():
    cluster = start_pending_removal()
    backup = create_backup()
    cluster.run_command("image", "remove", "image@1", "--cancel")
    assert_control(try_boot(cluster, 1), "host1 refused version=1 after the cancellation")
    stop_host(cluster, 1)

    # Like a reverted snapshot, this keeps the inode of `catalog`.
    (REPOSITORY / "catalog").write_bytes((backup / "catalog").read_bytes())
    for path in REPOSITORY.iterdir():
        if not (backup / path.name).exists():
            path.unlink()
    cluster.run_command("cluster", "restore", "--confirm-hosts")
    start_host(cluster, 0)
    cluster.run_command("image", "remove", "--pending")
    assert_property(1 in list_versions(cluster), "the timer deleted version=1 after `cluster restore`")

    stop_host(cluster, 0)
    replace_repository(backup)
    # Without its copy of the restored catalog, the agent accepts the backup.
    next(REPOSITORY.parent.glob("agent0/**/catalog")).unlink()
    start_host(cluster, 0)
    assert_control(list_versions(cluster)[1]["confirmed_hosts"] == ["host1"], "the backup lacks the confirmation")
    cluster.run_command("image", "remove", "--pending")
    assert_property(1 in list_versions(cluster), "the timer deleted version=1 before `cluster restore`")
    return "the timer waited for host1"
