"""A node's two tiers, with real processes and a real disk."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import BLOCK_SIZE, MIB, connect_nbd, make_image_bytes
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
    cluster.nodes[0].check_peak_resident_memory(MEMORY_BYTES)


@pytest.mark.release_only
@pytest.mark.parametrize("agent_count", [12, 20])
def test_replies_for_paused_agents_stay_within_the_memory_limit(cluster, agent_count):
    reads_per_agent, node_memory_bytes = 12, 32 * MIB
    content = make_image_bytes(agent_count * reads_per_agent * MIB)
    blocks_per_agent = reads_per_agent * MIB // BLOCK_SIZE
    cluster.publish_image("image", content)
    array = cluster.start_array()
    cluster.start_hosts(roles=["node"], node_options=["--memory", node_memory_bytes])
    agent_options = ["--no-boot-profiles", "--no-readahead"]
    cluster.start_hosts(agent_count, roles=["agent"], agent_options=agent_options)
    node = cluster.nodes[0]
    uris = [cluster.create_desktop("desktop", "image", agent=agent) for agent in cluster.agents]
    with contextlib.ExitStack() as stack:
        disks = [stack.enter_context(connect_nbd(uri)) for uri in uris * reads_per_agent]
        for disk in disks:
            for offset in (0, len(content) - 1):
                disk.pread(1, offset)  # Loads both map pages.
        executor = stack.enter_context(ThreadPoolExecutor(len(disks)))
        for process in (array, *cluster.agents):
            stack.callback(process.resume)

        miss_metric = "bootcache_memory_misses_total"
        miss_counts = [agent.get_metric(miss_metric) + blocks_per_agent for agent in cluster.agents]
        array.pause()
        reads = [executor.submit(disk.pread, MIB, index * MIB) for index, disk in enumerate(disks)]
        for agent, miss_count in zip(cluster.agents, miss_counts):
            # The image's first and last blocks are already in the host caches.
            wait_until(lambda: agent.get_metric(miss_metric) >= miss_count - 1, "the requests")
        for agent in cluster.agents:
            agent.pause()
        array.resume()
        for gauge in ("node_queued_misses", "array_queued_reads", "array_outstanding_reads"):
            wait_until(lambda: node.get_metric(f"bootcache_{gauge}") == 0, f"{gauge} to be 0")

    assert b"".join(read.result() for read in reads) == content
    node.check_peak_resident_memory(node_memory_bytes)
