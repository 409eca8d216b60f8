"""A removal that `image remove` leaves pending completes at the timer's next run once every agent answers.

The trigger is a pilot desktop that named the version, and was then deleted.
In the control, no desktop has named the version.
"""

from common import assert_control, assert_property
from repository_operations import create_cluster, describe_result, list_versions, publish_content


def run_check():
    cluster = create_cluster(2)
    cluster.start_daemons()
    for content_id in (1, 2, 3):
        publish_content(cluster, content_id)
    cluster.create_desktop(1, "pilot")
    cluster.run_desktop_command(1, "reset", "pilot", "--image", "image@2")
    cluster.run_desktop_command(1, "delete", "pilot")
    cluster.stop_daemon("agent", 0)
    for version in (1, 2):
        removal = cluster.run_command("image", "remove", f"image@{version}", check=False)
        assert_control("A pending removal completes" in removal.stderr, describe_result(removal))
    cluster.start_daemon("agent", 0)
    cluster.wait_until_ready()
    timer = cluster.run_command("image", "remove", "--pending")
    assert_control(1 not in list_versions(cluster), describe_result(timer))
    assert_property(2 not in list_versions(cluster), describe_result(timer))
    return describe_result(timer)
