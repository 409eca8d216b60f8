"""Commands that prepare the cache: `image warm`, `image profile` and `host drain --wait`."""

import pytest

from local_cluster import BLOCK_SIZE, MIB, connect_nbd, make_image_bytes
from processes import PROJECT_DIRECTORY, wait_until

CONTENT = make_image_bytes(4 * MIB)


@pytest.fixture(autouse=True)
def publish_image(cluster):
    cluster.publish_image("lab", CONTENT)


def count_data_reads(cluster):
    return sum(read.file_name.endswith(".raw") for read in cluster.array.list_reads())


def list_cached_block_counts(cluster, *options, expected_code=0):
    reports = cluster.run_json_command("image", "warm", *options, expected_code=expected_code)
    return [report["cached_block_count"] for report in reports]


def has_profile(cluster, image):
    return cluster.run_json_command("image", "list", image)[0]["has_profile"]


def test_warm_loads_each_block_of_every_current_version_once(cluster):
    cluster.publish_image("office", make_image_bytes(MIB, seed=2))
    cluster.publish_image("pilot", make_image_bytes(MIB, seed=3), "--staged")
    cluster.start_array()
    cluster.start_hosts(2)

    assert list_cached_block_counts(cluster, "--check", expected_code=1) == [0, 0]
    assert list_cached_block_counts(cluster) == [64, 16]

    with connect_nbd(cluster.create_desktop("desktop1", "lab")) as disk:
        assert disk.pread(len(CONTENT), 0) == CONTENT
    assert count_data_reads(cluster) == 64 + 16


def test_node_stops_without_losing_blocks_after_drain_wait(cluster):
    cluster.start_hosts(2, roles=["node"])
    cluster.run_command("image", "warm", "lab")

    cluster.run_command("host", "drain", "host1", "--wait")
    cluster.nodes[0].kill()

    assert list_cached_block_counts(cluster, "--check") == [64]


def test_drain_wait_fails_only_if_the_node_cannot_transfer_after_a_retry(cluster):
    cluster.start_hosts(2, roles=["node"])
    cluster.run_command("image", "warm", "lab")
    cluster.nodes[1].stop()
    result = cluster.run_command("host", "drain", "host1", "--wait", expected_code=1)
    assert "cannot transfer blocks to the nodes host2" in result.stderr

    cluster.nodes[1].start()
    cluster.run_command("host", "drain", "host1", "--wait")


def test_profile_is_stored_from_traces_and_cleared(cluster, directory):
    with open(directory / "sparse.raw", "wb") as source:
        source.truncate(64 << 30)
    cluster.run_command("image", "publish", "xfce", source.name)
    traces = sorted((PROJECT_DIRECTORY / "traces/xfce").iterdir())[:2]

    cluster.run_command("image", "profile", "lab", "--trace", *traces, expected_code=2)
    cluster.run_command("image", "profile", "xfce", "--trace", *traces)
    assert has_profile(cluster, "xfce")

    cluster.run_command("image", "profile", "xfce", "--clear")
    assert not has_profile(cluster, "xfce")


def test_learned_profile_is_stored_after_a_pilot_boot(cluster):
    cluster.start_hosts()
    arguments = ["image", "profile", "lab", "--learned"]
    cluster.run_command(*arguments, expected_code=1)

    with connect_nbd(cluster.create_desktop("pilot", "lab")) as disk:
        for block_index in (9, 3, 40, 21):
            disk.pread(BLOCK_SIZE, block_index * BLOCK_SIZE)
        wait_until(lambda: cluster.run_command(*arguments, expected_code=None).returncode == 0)

    assert has_profile(cluster, "lab")
