"""`host add --replace` accepts a new data directory, also after a restore.

The trigger is that its record gets the sequence number of a lost `--replace` of the same host.
"""

import shutil

from cluster import AGENT_PORT_BASE, REPOSITORY
from common import WORK_DIRECTORY, assert_control, assert_property
from repository_operations import (create_backup, create_cluster, describe_result, list_versions, publish_content,
                                   restore_backup)


def count_records():
    return len(list(REPOSITORY.glob("catalog.0*")))


def replace_data_directory(cluster, record_count):
    while count_records() < record_count:
        publish_content(cluster, 2)
    assert_control(count_records() == record_count, f"the catalog has {count_records()} records, expected {record_count}")
    cluster.stop_daemon("agent", 1)
    shutil.rmtree(WORK_DIRECTORY / "agent1")
    cluster.start_daemon("agent", 1)
    cluster.wait_until_ready()
    return cluster.run_command("host", "add", "host1", f"--agent=127.0.0.1:{AGENT_PORT_BASE + 1}", "--replace")


def run_check():
    cluster = create_cluster(2)
    cluster.start_daemons()
    publish_content(cluster, 1)
    backup = create_backup()
    for rating in range(100, 105):
        cluster.run_command("cluster", "init", "--array-reads-per-second", rating * 100)
    record_count = count_records()
    replace_data_directory(cluster, record_count)
    restore_backup(cluster, backup)
    replace = replace_data_directory(cluster, record_count)
    removal = cluster.run_command("image", "remove", "image@1", check=False)
    summary = f"replace: {describe_result(replace)}; remove: {describe_result(removal)}"
    assert_property(1 not in list_versions(cluster), summary)
    return summary
