"""After a restore, a prune keeps a republished version that a desktop of a 0.4.0 agent is running."""

import os

from common import assert_control, assert_property
from nbd_client import Client
from repository_operations import (create_backup, create_cluster, describe_result, find_read_error, list_versions,
                                   publish_content, read_content_id, restore_backup, run_desktop)


def prune_after_restore(cluster, host, content_id):
    """Return a description of the damage to the host's desktop, or None."""
    backup = create_backup(f"backup{host}")
    publish_content(cluster, content_id)
    path = cluster.create_desktop(host, "desktop")
    run_desktop(path, should_write=True)
    restore, status = restore_backup(cluster, backup)
    assert_control(restore.returncode == 0 and status.returncode == 0, describe_result(status))
    version = publish_content(cluster, content_id)
    assert_control(run_desktop(path) == (content_id, True), "the republish did not repair the desktop")
    client = Client(path)
    read_content_id(client)
    publish_content(cluster, content_id + 1)
    prune = cluster.run_command("image", "prune", "image", "--keep", 1, check=False)
    if version in list_versions(cluster):
        return None
    return f"prune deleted version={version} with exit_code={prune.returncode}: {find_read_error(client, content_id)}"


def run_check():
    cluster = create_cluster(2)
    for role in ("node", "agent"):
        cluster.binaries[role, 1] = os.environ["BINARY_0_4"]
    cluster.start_daemons()
    publish_content(cluster, 1)
    damage = prune_after_restore(cluster, 0, 2)
    assert_control(not damage, f"with a current agent: {damage}")
    damage = prune_after_restore(cluster, 1, 4)
    assert_property(not damage, f"with a 0.4.0 agent: {damage}")
    return "prune kept both versions"
