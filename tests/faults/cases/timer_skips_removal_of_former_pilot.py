"""A removal that `image remove` leaves pending completes at the timer's next run once every agent answers.

The trigger is a pilot desktop that named the version, and was then deleted.
In the control, no desktop has named the version. An assignment that follows the pending removal keeps its version.
"""

from common import assert_control, assert_property
from repository_operations import create_cluster, describe_result, list_versions, publish_content


def run_check():
    cluster = create_cluster(2)
    cluster.start_daemons()
    for content_id in range(1, 6):
        publish_content(cluster, content_id)

    def assign_and_delete_pilot(version):
        cluster.create_desktop(1, f"pilot{version}")
        cluster.run_desktop_command(1, "reset", f"pilot{version}", "--image", f"image@{version}")
        cluster.run_desktop_command(1, "delete", f"pilot{version}")

    def defer_removal(version):
        removal = cluster.run_command("image", "remove", f"image@{version}", check=False)
        assert_control("A pending removal completes" in removal.stderr, describe_result(removal))

    assign_and_delete_pilot(2)
    cluster.stop_daemon("agent", 0)
    for version in (1, 2, 3, 4):
        defer_removal(version)
    for version in (3, 4):
        assign_and_delete_pilot(version)
    defer_removal(3)
    cluster.start_daemon("agent", 0)
    cluster.wait_until_ready()
    timer = cluster.run_command("image", "remove", "--pending")
    assert_control(1 not in list_versions(cluster), describe_result(timer))
    assert_property(list(list_versions(cluster)) == [4, 5], describe_result(timer))
    return describe_result(timer)
