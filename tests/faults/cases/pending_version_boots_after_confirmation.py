"""An agent's earlier confirmation does not let the timer delete a version that it has booted since.

Host 1 confirms, boots the pending version while all other daemons are off, and is off at the timer's next run.
"""

import signal

from common import assert_control, assert_property
from repository_operations import create_cluster, list_versions, publish_content, run_desktop


def run_check():
    cluster = create_cluster(2)
    for content_id in (1, 2):
        publish_content(cluster, content_id)
    cluster.start_daemons()
    cluster.stop_daemon("agent", 0, signal.SIGTERM)
    cluster.run_command("image", "remove", "image@1", check=False)
    assert_control(list_versions(cluster)[1]["is_removal_pending"], "the removal of version=1 is not pending")

    for host in (0, 1):
        cluster.stop_daemon("node", host, signal.SIGTERM)
    content_id, _ = run_desktop(cluster.create_desktop(1, "desktop", "image@1"), should_write=True)
    assert_control(content_id == 1, f"the desktop booted {content_id=}")
    cluster.stop_daemon("agent", 1, signal.SIGTERM)
    for daemon in (("node", 0), ("node", 1), ("agent", 0)):
        cluster.start_daemon(*daemon)
    cluster.run_command("host", "drain", "host1")
    cluster.wait_until_ready()
    cluster.run_command("image", "remove", "--pending")
    assert_property(1 in list_versions(cluster), "the timer deleted version=1, which a desktop of host1 uses")
    return "the timer kept version=1"
