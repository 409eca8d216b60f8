"""A failed `image rollback` and its repetition go back one version in total.

The removal timer's command runs between them, and completes the failed one. In the control, it does not run.
"""

from cluster import REPOSITORY
from common import assert_control, assert_property
from repository_operations import create_cluster, describe_result, publish_content, run_desktop
from repository_syscall_faults import run_with_fault


def boot_after_repeated_rollback(cluster, image, runs_timer):
    for content_id in (1, 2, 3):
        publish_content(cluster, content_id, image=image)
    failure = run_with_fault(["image", "rollback", image], "pwrite64,pwritev,pwritev2", "error=EIO",
                             path=REPOSITORY / "catalog")
    assert_control(failure.returncode == 1, f"the rollback with EIO had {describe_result(failure)}")
    if runs_timer:
        cluster.run_command("image", "remove", "--pending")
    cluster.run_command("image", "rollback", image, check=False)
    return run_desktop(cluster.create_desktop(0, image, image))[0]


def run_check():
    cluster = create_cluster(1)
    cluster.start_daemons()
    for image, runs_timer, assert_condition in (("direct", False, assert_control), ("timer", True, assert_property)):
        content_id = boot_after_repeated_rollback(cluster, image, runs_timer)
        summary = f"{runs_timer=}: after the repeated rollback, a boot got {content_id=}, expected=2"
        assert_condition(content_id == 2, summary)
    return summary
