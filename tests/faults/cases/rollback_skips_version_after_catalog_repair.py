"""A rollback that repairs a catalog without its last confirmed record returns to the previous version."""

from cluster import REPOSITORY
from common import assert_control, assert_property
from repository_operations import create_cluster, publish_content, run_desktop


def roll_back_with_old_catalog(cluster, content_id, should_repair_first):
    """Return the content_id that a desktop boots after a publish and its rollback."""
    catalog = REPOSITORY / "catalog"
    old_catalog = catalog.read_bytes()
    publish_content(cluster, content_id)
    booted_id, _ = run_desktop(cluster.create_desktop(0, f"before{content_id}"))
    assert_control(booted_id == content_id, f"a desktop booted content_id={booted_id} after the publish")
    catalog.write_bytes(old_catalog)
    if should_repair_first:
        cluster.run_command("cluster", "init", "--array-reads-per-second", 15000)
    cluster.run_command("image", "rollback", "image")
    return run_desktop(cluster.create_desktop(0, f"after{content_id}"))[0]


def run_check():
    cluster = create_cluster(1)
    cluster.start_daemons()
    publish_content(cluster, 1)
    publish_content(cluster, 2)
    assert_control(roll_back_with_old_catalog(cluster, 3, True) == 2, "the rollback after `cluster init` is wrong")
    content_id = roll_back_with_old_catalog(cluster, 4, False)
    summary = f"after one rollback from version=4, a desktop booted version={content_id}, expected 2"
    assert_property(content_id == 2, summary)
    return summary
