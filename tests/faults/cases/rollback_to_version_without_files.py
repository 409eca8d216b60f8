"""After a restore, `image rollback` gives new boots a readable version, or a command reports the damage.

The trigger is an `image prune` while tar, which has already stored the catalog, archives the live repository. GNU tar
then exits with 1, its code for changed files. The restored catalog has the previous version, but not its files.
"""

import itertools
import shutil
import subprocess
from contextlib import closing

from cluster import REPOSITORY
from common import MIB, WORK_DIRECTORY, assert_control, assert_property
from nbd_client import Client
from repository_operations import (create_cluster, describe_result, find_read_error, list_versions, publish_content,
                                   restart_daemons)


def publish_with_digest_prefix(cluster, prefix):
    """Return the content_id of a new current version whose files' names start with prefix."""
    for content_id in itertools.count(1):
        version = publish_content(cluster, content_id, "--staged")
        is_match = list_versions(cluster)[version]["digest"].startswith(prefix)
        cluster.run_command("image", "promote" if is_match else "remove", f"image@{version}")
        if is_match:
            return content_id


def roll_back_after_restore(cluster, content_id, keep_count):
    """Return the first failed command's result or that of the rollback, and a new boot's first read error."""
    command = ["tar", "--directory", WORK_DIRECTORY]
    with subprocess.Popen([*command, "--create", "--sort=name", REPOSITORY.name], stdout=subprocess.PIPE) as process:
        archive = process.stdout.read(MIB)  # The full pipe then blocks tar in the first data file.
        cluster.run_command("image", "prune", "image", "--keep", keep_count)
        archive += process.stdout.read()
    assert_control(process.returncode <= 1, f"tar failed with exit_code={process.returncode}")
    shutil.rmtree(REPOSITORY)
    subprocess.run([*command, "--extract"], input=archive, check=True)
    for run_step in (lambda: cluster.run_command("cluster", "restore", check=False), lambda: restart_daemons(cluster),
                     lambda: cluster.run_command("image", "verify", check=False),
                     lambda: cluster.run_command("image", "rollback", "image", check=False)):
        if (result := run_step()).returncode != 0:
            return result, None
    with closing(Client(cluster.create_desktop(0, "desktop"), timeout_s=15)) as client:
        return result, find_read_error(client, content_id)


def run_check():
    cluster = create_cluster(1)
    for options in cluster.options.values():
        options += ["--disk", "0"]  # Otherwise the control leaves every block in the disk tiers.
    cluster.start_daemons()
    previous_content_id = publish_with_digest_prefix(cluster, "f")
    publish_with_digest_prefix(cluster, ("d", "e"))
    result, read_error = roll_back_after_restore(cluster, previous_content_id, keep_count=2)
    assert_control(result.returncode == 0 and not read_error, f"{describe_result(result)} read_error={read_error}")
    cluster.run_desktop_command(0, "delete", "desktop")
    cluster.run_command("image", "promote", "image")
    result, read_error = roll_back_after_restore(cluster, previous_content_id, keep_count=1)
    summary = f"last command: {describe_result(result)}; read_error={read_error}"
    assert_property(not read_error, summary)
    return summary
