"""`image prune` does not delete the version of a running desktop whose agent is reachable.

The trigger is `host remove --force` while that agent is paused. The agent continues before the prune.
"""

import signal
import time

from common import assert_control, assert_property
from nbd_client import Client
from repository_operations import create_cluster, describe_result, find_read_error, publish_content, write_marker


def prune_after_host_removal(cluster, host, content_id, *options):
    """Return the result of `image prune`, and the first read error of the removed host's desktop."""
    image = f"image{host}"
    publish_content(cluster, content_id, image=image)
    client = Client(cluster.create_desktop(host, "desktop", image))
    write_marker(client)
    publish_content(cluster, content_id + 1, image=image)
    cluster.processes["agent", host].send_signal(signal.SIGSTOP)
    cluster.run_command("host", "remove", f"host{host}", *options, check=False)
    cluster.processes["agent", host].send_signal(signal.SIGCONT)
    time.sleep(3)
    prune = cluster.run_command("image", "prune", image, "--keep", 1, check=False)
    time.sleep(2)
    return prune, find_read_error(client, content_id)


def run_check():
    cluster = create_cluster(3)
    cluster.start_daemons()
    prune, read_error = prune_after_host_removal(cluster, 1, 1)
    assert_control(not read_error, f"without --force, prune had {describe_result(prune)}; {read_error}")
    cluster.add_host(1)
    prune, read_error = prune_after_host_removal(cluster, 2, 3, "--force")
    summary = f"prune had {describe_result(prune)}; read_error={read_error}"
    assert_property(not read_error, summary)
    return summary
