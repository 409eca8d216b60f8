"""After a cancellation, a host boots the version again, and its confirmation does not count for a later removal."""

from common import assert_property
from pending_removals import run_timer_on_host0, start_pending_removal, try_boot
from repository_operations import describe_result, list_versions


def run_check():
    cluster = start_pending_removal()
    cluster.run_command("image", "remove", "image@1", "--cancel")
    assert_property(try_boot(cluster, 1), "host1 refused version=1 after the cancellation")
    assert_property(not run_timer_on_host0(cluster), "the timer deleted version=1 after the cancellation")
    for arguments in (("remove", "image@1"), ("prune", "image", "--keep", 1), ("remove", "--pending")):
        result = cluster.run_command("image", *arguments, check=False)
        assert_property(1 in list_versions(cluster), f"{arguments=} deleted a used version: {describe_result(result)}")
    return "every removal waited for host1"
