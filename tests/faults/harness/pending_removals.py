"""A removal of image@1 that host1 confirms while host0 is off."""

import signal

from common import assert_control, wait_until
from repository_operations import create_cluster, list_versions, publish_content, run_desktop


def start_host(cluster, host):
    for role in ("node", "agent"):
        cluster.start_daemon(role, host)
    is_ready = wait_until(lambda: cluster.run_desktop_command(host, "list", check=False).returncode == 0, 40)
    assert_control(is_ready, f"the agent of {host=} did not start")


def stop_host(cluster, host, signal_number=signal.SIGTERM):
    for role in ("node", "agent"):
        cluster.stop_daemon(role, host, signal_number)


def start_pending_removal(binary_of_host1=None):
    """Return a cluster in which only host1 runs."""
    cluster = create_cluster(2)
    if binary_of_host1:
        cluster.binaries["agent", 1] = binary_of_host1
    for content_id in (1, 2):
        publish_content(cluster, content_id)
    cluster.start_daemons()
    stop_host(cluster, 0)
    cluster.run_command("image", "remove", "image@1", check=False)
    assert_control(list_versions(cluster)[1]["is_removal_pending"], "the removal of version=1 is not pending")
    return cluster


def try_boot(cluster, host):
    """Return whether a new desktop of image@1 boots, and writes to it."""
    result = cluster.run_desktop_command(host, "create", "desktop", "--image", "image@1", check=False)
    if result.returncode != 0:
        assert_control("--cancel" in result.stderr, f"unexpected refusal: {result.stderr}")
        return False
    content_id, _ = run_desktop(cluster.create_desktop(host, "desktop", "image@1"), should_write=True)
    assert_control(content_id == 1, f"the desktop booted {content_id=}")
    return True


def run_timer_on_host0(cluster):
    """Stop host1, start host0, and return whether the timer's command deletes version 1."""
    stop_host(cluster, 1)
    start_host(cluster, 0)
    cluster.run_command("image", "remove", "--pending")
    return 1 not in list_versions(cluster)
