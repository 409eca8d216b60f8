"""A node's two tiers, with real processes and a real disk."""

import re
from pathlib import Path

import pytest

from local_cluster import BLOCK_SIZE, KIB, MIB, connect_nbd, make_image_bytes
from processes import wait_until

MEMORY_BYTES = 8 * MIB


def verify_desktop(uri, content):
    with connect_nbd(uri) as disk:
        for offset in range(0, len(content), 4 * MIB):
            expected = content[offset:offset + 4 * MIB]
            assert disk.pread(len(expected), offset) == expected


def fill_disk_tier(cluster, content):
    """Read `content` through a host whose memory is much smaller, and return the desktop's URI."""
    cluster.publish_image("image", content)
    cluster.start_array()
    options = ["--memory", MEMORY_BYTES]
    cluster.start_hosts(node_options=options, agent_options=options)
    uri = cluster.create_desktop("desktop", "image")
    verify_desktop(uri, content)
    node = cluster.nodes[0]
    wait_until(
        lambda: node.get_metric("bootcache_disk_writes_total")
        == node.get_metric("bootcache_array_reads_total"),
        "the node to write every block",
    )
    return uri


def test_node_rereads_only_a_damaged_block_after_sigkill(cluster):
    content = make_image_bytes(512 * BLOCK_SIZE + 512)
    uri = fill_disk_tier(cluster, content)
    node = cluster.nodes[0]
    node.kill()
    with min((node.storage_directory / "blocks").iterdir()).open("r+b") as segment:
        segment.seek(100 * BLOCK_SIZE)
        segment.write(bytes(512))
    node.start()
    cluster.agents[0].restart()

    verify_desktop(uri, content)
    assert node.get_metric("bootcache_disk_read_errors_total") == 1
    assert cluster.array.count_data_reads() == 513 + 1


@pytest.mark.release_only
def test_peak_resident_memory_stays_within_the_limit(cluster):
    fill_disk_tier(cluster, make_image_bytes(160 * MIB))
    status = Path(f"/proc/{cluster.nodes[0].pid}/status").read_text()
    peak_bytes = int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) * KIB
    assert peak_bytes <= 1.05 * MEMORY_BYTES + 64 * MIB
