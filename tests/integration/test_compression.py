"""Compressed blocks in a node's memory and on the wire."""

import pytest

from local_cluster import BLOCK_SIZE, MIB, connect_nbd, make_image_bytes
from processes import wait_until

SAVED_BYTES_METRIC = "bootcache_node_compression_saved_bytes_total"


def make_half_compressible_bytes(block_count):
    """Return distinct blocks whose second half is zero, and a short last block."""
    half_size = BLOCK_SIZE // 2
    content = make_image_bytes(block_count * half_size)
    offsets = range(0, len(content), half_size)
    blocks = [content[offset:offset + half_size] + bytes(half_size) for offset in offsets]
    return b"".join(blocks) + b"x" * 512


def start_desktop(cluster, content, node_options=()):
    cluster.publish_image("image", content)
    cluster.start_array()
    cluster.start_hosts(node_options=node_options)
    return cluster.create_desktop("desktop", "image")


def verify_desktop(uri, content):
    with connect_nbd(uri) as disk:
        for offset in range(0, len(content), MIB):
            expected = content[offset:offset + MIB]
            assert disk.pread(len(expected), offset) == expected


def check_compressed_pass(cluster, uri, content):
    """Fetch every block again, and check that compression halves them."""
    cluster.agents[0].restart()
    initial_bytes = cluster.nodes[0].get_metric(SAVED_BYTES_METRIC)
    verify_desktop(uri, content)
    assert cluster.nodes[0].get_metric(SAVED_BYTES_METRIC) - initial_bytes >= 0.48 * len(content)


@pytest.mark.parametrize("node_options", [[], ["--compress"], ["--memory", 8 * MIB]])
def test_blocks_from_every_tier_are_sent_compressed(cluster, node_options):
    content = make_half_compressible_bytes(256)
    uri = start_desktop(cluster, content, node_options)
    node = cluster.nodes[0]
    verify_desktop(uri, content)
    check_compressed_pass(cluster, uri, content)

    wait_until(
        lambda: node.get_metric("bootcache_disk_writes_total")
        == node.get_metric("bootcache_array_reads_total"),
        "the node to write every block",
    )
    node.restart()
    cluster.agents[0].restart()
    verify_desktop(uri, content)
    check_compressed_pass(cluster, uri, content)
    assert node.get_metric("bootcache_disk_read_errors_total") == 0
    assert cluster.array.count_data_reads() == 257


def test_warm_check_reads_a_compressed_map(cluster):
    content = make_half_compressible_bytes(16)
    uri = start_desktop(cluster, content)
    verify_desktop(uri, content)
    check_compressed_pass(cluster, uri, content)
    cluster.run_command("image", "warm", "image", "--check")


def test_no_compress_sends_blocks_unchanged(cluster):
    content = make_half_compressible_bytes(16)
    uri = start_desktop(cluster, content, ["--no-compress"])
    verify_desktop(uri, content)
    cluster.agents[0].restart()
    verify_desktop(uri, content)
    assert cluster.nodes[0].get_metric(SAVED_BYTES_METRIC) == 0
