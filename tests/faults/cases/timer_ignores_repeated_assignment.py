"""The timer keeps a version that `desktop reset --image` has assigned after its removal became pending.

The trigger is that the desktop had the same assignment before. In the control, it had none. The desktop is deleted, as
on the former host of a domain that has moved.
"""

from common import assert_control, assert_property
from repository_operations import create_cluster, describe_result, list_versions, publish_content


def run_check():
    cluster = create_cluster(2)
    cluster.start_daemons()
    for content_id in (1, 2, 3):
        publish_content(cluster, content_id)
    for version in (1, 2):
        cluster.create_desktop(1, f"pilot{version}")
    cluster.run_desktop_command(1, "reset", "pilot2", "--image", "image@2")
    cluster.stop_daemon("agent", 1)
    for version in (1, 2):
        cluster.run_command("image", "remove", f"image@{version}", check=False)
    cluster.start_daemon("agent", 1)
    cluster.wait_until_ready()
    for version in (1, 2):
        cluster.run_desktop_command(1, "reset", f"pilot{version}", "--image", f"image@{version}")
        cluster.run_desktop_command(1, "delete", f"pilot{version}")
    timer = cluster.run_command("image", "remove", "--pending")
    assert_control(1 in list_versions(cluster), describe_result(timer))
    assert_property(2 in list_versions(cluster), describe_result(timer))
    return describe_result(timer)
