"""After a restore that `status` accepts, a boot can read the version that `image publish` made current.

The daemons are not root, but in the repository's group.
The trigger is a restore by `mkdir` and `cp --archive BACKUP/*`,
which keeps every file's group and mode but not the directory's set-group-ID bit. A failure of `cluster restore`,
`status` or `image publish` also keeps the promise.
"""

import os
import shutil

from cluster import BINARY, KEY_FILE, REPOSITORY
from common import BUILD_DIRECTORY, WORK_DIRECTORY, assert_control, assert_property, run_program
from nbd_client import Client
from repository_operations import (create_backup, create_cluster, create_source, describe_result, find_read_error,
                                   publish_content, replace_repository, restart_daemons)

SERVICE_ID = 740


def copy_files_into_new_directory(backup):
    shutil.rmtree(REPOSITORY)
    run_program("mkdir", "--mode=755", REPOSITORY)
    run_program("cp", "--archive", *backup.iterdir(), REPOSITORY)


def use_service_account(cluster):
    program, wrapper = WORK_DIRECTORY / "bootcache", WORK_DIRECTORY / "run-as-service"
    shutil.copy(BINARY, program)
    wrapper.write_text(f'#!/bin/sh\nexec setpriv --reuid={SERVICE_ID} --regid={SERVICE_ID} --clear-groups '
                       f'{program} "$@"\n')
    for path in (wrapper, BUILD_DIRECTORY):
        path.chmod(0o755)
    os.chown(KEY_FILE, SERVICE_ID, SERVICE_ID)
    cluster.run_command("cluster", "init", "--group", SERVICE_ID)
    cluster.binaries = {(role, 0): wrapper for role in ("node", "agent")}


def publish_after_restore(cluster, restore_files, content_id):
    """Return the first failed command's result or that of the publish, and a new boot's first read error."""
    restore_files(create_backup(f"backup{content_id}"))
    for run_step in (lambda: cluster.run_command("cluster", "restore", check=False), lambda: restart_daemons(cluster),
                     lambda: cluster.run_command("image", "publish", "image", create_source(content_id), check=False)):
        if (result := run_step()).returncode != 0:
            return result, None
    client = Client(cluster.create_desktop(0, f"desktop{content_id}"), timeout_s=15)
    return result, find_read_error(client, content_id)


def run_check():
    cluster = create_cluster(1)
    use_service_account(cluster)
    publish_content(cluster, 1)
    cluster.start_daemons()
    result, read_error = publish_after_restore(cluster, replace_repository, 2)
    assert_control(result.returncode == 0 and not read_error, f"{describe_result(result)} read_error={read_error}")
    result, read_error = publish_after_restore(cluster, copy_files_into_new_directory, 3)
    exit_codes = {command: cluster.run_command(*command.split(), check=False).returncode
                  for command in ("status", "image verify")}
    summary = f"last command: {describe_result(result)}; exit_codes={exit_codes}; read_error={read_error}"
    assert_property(not read_error, summary)
    return summary
