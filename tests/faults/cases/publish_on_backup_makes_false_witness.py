"""After a restore that may lack a host, no version is deleted until `cluster restore --confirm-hosts`.

The only running host was off while another was added, and starts on one backup, which the operator then replaces with
an older one. The trigger is a publish on the first backup, without `cluster restore`.
"""

import time

from cluster import BINARY, KEY_FILE
from common import assert_control, assert_property, run_program
from repository_operations import (create_backup, create_cluster, describe_result, list_versions, publish_content,
                                   replace_repository, restore_backup, run_desktop)

ROLES = ("node", "agent")


def run_check():
    cluster = create_cluster(1)
    cluster.start_daemons()
    for content_id in (1, 2):
        publish_content(cluster, content_id)
    older_backup, control_backup = create_backup("older"), create_backup("control")
    publish_content(cluster, 3)
    newer_backup = create_backup("newer")
    for role in ROLES:
        cluster.stop_daemon(role, 0)
    cluster.add_host(1)
    for role in ROLES:
        cluster.start_daemon(role, 1)
    time.sleep(2)
    run_desktop(cluster.create_desktop(1, "desktop", "image@1"), should_write=True)
    for role in ROLES:
        cluster.stop_daemon(role, 1)

    replace_repository(newer_backup)
    cluster.start_daemons()
    control = run_program(BINARY, "cluster", "restore", "--repository", control_backup, "--key-file", KEY_FILE)
    assert_control("stay pending" in control.stderr, describe_result(control))
    publish_content(cluster, 4)
    restore, _ = restore_backup(cluster, older_backup)
    prune = cluster.run_command("image", "prune", "image", "--keep", 1, check=False)
    summary = f"restore: {describe_result(restore)}; prune: {describe_result(prune)}"
    assert_property(1 in list_versions(cluster), summary)
    return summary
