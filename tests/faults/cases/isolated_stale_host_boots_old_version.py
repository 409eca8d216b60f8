"""A boot after `image publish` gets that version, waits, or is refused.

The host has a stale mount, was off during the publish, and reaches no other host. In the control, it reaches one.
"""

import signal

from cluster import Cluster
from common import assert_control, assert_property, wait_until
from readpath_support import boot_desktop, identify_seed, publish_random_image
from stale_replica_boots_old_version import BLOCK_COUNT, BOOT_TIMEOUT_S, REPLICA, replicate_repository


def boot_after_missed_publish(cluster, image, is_isolated):
    """Return 'old' or 'new' for the version that host0 boots, or None without a boot."""
    publish_random_image(cluster, image, BLOCK_COUNT, seed="old")
    replicate_repository()
    cluster.wait_until_ready()
    path = cluster.create_desktop(0, image, image)
    for role in ("agent", "node"):
        cluster.stop_daemon(role, 0, signal.SIGTERM)
    publish_random_image(cluster, image, BLOCK_COUNT, seed="new")
    if is_isolated:
        for role in ("agent", "node"):
            cluster.stop_daemon(role, 1)
    for role in ("node", "agent"):
        cluster.start_daemon(role, 0)
    return identify_seed(wait_until(lambda: boot_desktop(path, BOOT_TIMEOUT_S), 30), ("old", "new"))


def run_check():
    cluster = Cluster(2)
    REPLICA.mkdir()
    replicate_repository()
    cluster.repositories = {(role, 0): REPLICA for role in ("node", "agent")}
    cluster.start_daemons()
    version = boot_after_missed_publish(cluster, "connected", is_isolated=False)
    assert_control(version == "new", f"with a reachable host, booted {version=}")
    version = boot_after_missed_publish(cluster, "isolated", is_isolated=True)
    summary = f"without a reachable host, booted {version=}"
    assert_property(version != "old", summary)
    return summary
