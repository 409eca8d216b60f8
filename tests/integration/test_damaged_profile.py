"""A damaged stored profile costs only time."""

import os

import pytest

from local_cluster import MIB, make_image_bytes


@pytest.mark.parametrize("damage_file", [os.unlink, lambda path: os.truncate(path, 1000)],
                         ids=["deleted", "truncated"])
def test_image_warm_succeeds_without_the_profile(cluster, damage_file):
    trace_path = cluster.directory / "boot.trace"
    trace_path.write_text("issue_us,complete_us,op,offset,length\n1,2,read,0,65536\n")
    cluster.publish_image("image", make_image_bytes(MIB))
    cluster.run_command("image", "profile", "image", "--trace", trace_path)
    [profile_path] = cluster.repository.glob("*.profile")
    profile_path.chmod(0o600)
    damage_file(profile_path)
    cluster.start_hosts(1)

    [report] = cluster.run_json_command("image", "warm")
    assert report["cached_block_count"] == report["block_count"] > 0
