"""After `image remove --cancel` has succeeded, the timer does not delete the image's pending version.

The trigger is that the command names the image without a version, as the `image prune` did. A refusal is fine.
"""

from common import assert_control, assert_property
from repository_operations import create_cluster, describe_result, list_versions, publish_content


def cancel_prune(cluster, reference):
    """Return the result of the cancellation, and whether version 1 survives the timer's command."""
    cluster.stop_daemon("agent", 0)
    cluster.run_command("image", "prune", "image", "--keep", 1)
    assert_control(list_versions(cluster)[1]["is_removal_pending"], "the removal of version=1 is not pending")
    result = cluster.run_command("image", "remove", reference, "--cancel", check=False)
    cluster.start_daemon("agent", 0)
    cluster.wait_until_ready()
    cluster.run_command("image", "remove", "--pending")
    return result, 1 in list_versions(cluster)


def run_check():
    cluster = create_cluster(1)
    for content_id in (1, 2):
        publish_content(cluster, content_id)
    cluster.start_daemons()
    result, has_version = cancel_prune(cluster, "image@1")
    assert_control(has_version, f"with image@1: {describe_result(result)}")
    result, has_version = cancel_prune(cluster, "image")
    summary = f"image remove image --cancel: {describe_result(result)}; after the timer, has_version={has_version}"
    assert_property(result.returncode != 0 or has_version, summary)
    return summary
