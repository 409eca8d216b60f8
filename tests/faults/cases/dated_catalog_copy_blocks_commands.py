"""A file of the operator in the repository's directory affects no command, and is left alone.

The trigger is a copy of the intact catalog with a date as its suffix, as `cp catalog catalog.$(date +%Y%m%d)` creates
before an upgrade. The control is the same copy with the suffix `.bak`.
"""

import shutil

from cluster import REPOSITORY
from common import assert_control, assert_property
from repository_operations import create_cluster, create_source, describe_result, publish_content


def list_failed_commands(cluster, content_id):
    commands = [("image", "publish", "image", create_source(content_id)), ("image", "rollback", "image@1"),
                ("host", "drain", "host0"), ("host", "resume", "host0"), ("image", "remove", "--pending"),
                ("cluster", "init")]
    results = {" ".join(command[:2]): cluster.run_command(*command, check=False) for command in commands}
    return {name: describe_result(result) for name, result in results.items() if result.returncode != 0}


def run_check():
    cluster = create_cluster(1)
    publish_content(cluster, 1)
    cluster.start_daemons()

    shutil.copy(REPOSITORY / "catalog", REPOSITORY / "catalog.bak")
    failures = list_failed_commands(cluster, 2)
    assert_control(not failures, f"with catalog.bak: {failures}")

    shutil.copy(REPOSITORY / "catalog", REPOSITORY / "catalog.20270109")
    failures = list_failed_commands(cluster, 3)
    summary = f"with catalog.20270109, failed_commands={list(failures)}: {next(iter(failures.values()), '')}"
    assert_property(not failures, summary)
    return summary
