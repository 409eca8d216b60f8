"""Commands of release 0.4.0 work on a catalog with confirmations, can cancel them, and never delete a pinned version.

That release has created the repository, because its commands refuse to write one that a later release has created.
"""

import os

from common import assert_control, assert_property, run_program
from pending_removals import start_host, start_pending_removal, try_boot
from repository_operations import build_command, describe_result, list_versions


def run_old_command(*arguments):
    return run_program(os.environ["BINARY_0_4"], *build_command(*arguments)[1:], check=False)


def run_check():
    run_old_command("cluster", "init", "--array-reads-per-second", 15000).check_returncode()
    cluster = start_pending_removal()
    assert_control(not try_boot(cluster, 1), "host1 booted version=1 after its confirmation")
    for arguments in (("--pending",), ("image@1", "--cancel")):
        result = run_old_command("image", "remove", *arguments)
        assert_property(result.returncode == 0, f"{arguments=}: {describe_result(result)}")
    assert_property(try_boot(cluster, 1), "host1 refused version=1 after the cancellation")

    cluster.run_desktop_command(1, "delete", "desktop")
    start_host(cluster, 0)
    cluster.run_command("image", "pin", "image@1")
    result = run_old_command("image", "prune", "image", "--keep", 1)
    assert_property(1 in list_versions(cluster), f"the prune deleted a pinned version: {describe_result(result)}")
    return describe_result(result)
