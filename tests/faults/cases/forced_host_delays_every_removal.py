"""`host remove --force` waives a silent host, so removals do not wait for it twice for each version."""

import signal
import time

from common import assert_control, assert_property
from repository_operations import create_cluster, publish_content


def measure_prune_duration(cluster, content_ids):
    for content_id in content_ids:
        publish_content(cluster, content_id)
    start_time = time.monotonic()
    cluster.run_command("image", "prune", "image", "--keep", 1)
    return time.monotonic() - start_time


def run_check():
    cluster = create_cluster(2)
    cluster.start_daemons()
    assert_control(measure_prune_duration(cluster, (1, 2, 3)) < 3, "the prune is slow without a silent host")
    cluster.processes["agent", 1].send_signal(signal.SIGSTOP)
    cluster.run_command("host", "remove", "host1", "--force")
    duration_s = measure_prune_duration(cluster, (4, 5))
    summary = f"a prune of 2 versions took {duration_s:.1f} s"
    assert_property(duration_s < 12, summary)
    return summary
