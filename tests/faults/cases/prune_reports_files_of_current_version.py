"""`image prune` reports as unknown only files that no version uses, because the README advises deleting those.

The trigger is a publish of another image that commits after the prune has read the catalog. In a cluster that has ever
been restored, one silent host makes that interval 2 s long. The control runs the same commands in sequence.
"""

import json
import re
import signal
import time
from pathlib import Path

from common import assert_control, assert_property
from publish_sources import start_command
from repository_operations import create_backup, create_cluster, create_source, publish_content, restore_backup


def find_reported_version(cluster, content_id, is_concurrent):
    """Return a description of the published version if the prune has reported one of its files, or None."""
    publish = start_command("image", "publish", "other", create_source(content_id), "--json")
    if is_concurrent:
        time.sleep(1)
    else:
        publish.wait()
    prune = cluster.run_command("image", "prune", "image", "--keep", 1)
    output = publish.communicate()[0]
    version = json.JSONDecoder().raw_decode(output, output.index("{"))[0]
    names = [Path(path).name for path in re.findall(r"unknown_file_kept path=(\S+)", prune.stderr)]
    if Path(version["data_path"]).name not in names:
        return None
    return f"prune reported files of the {version['state']} version other@{version['version']}: {set(names)}"


def run_check():
    cluster = create_cluster(2)
    for content_id in (1, 2):
        publish_content(cluster, content_id)
    cluster.start_daemons()
    restore_backup(cluster, create_backup())
    time.sleep(4)  # Commands wait this long for a restarted daemon.
    cluster.processes["node", 1].send_signal(signal.SIGSTOP)
    cluster.processes["agent", 1].send_signal(signal.SIGSTOP)
    failure = find_reported_version(cluster, 3, is_concurrent=False)
    assert_control(not failure, f"in sequence, {failure}")
    failure = find_reported_version(cluster, 4, is_concurrent=True)
    assert_property(not failure, failure)
    return "no file of a version was reported"
