"""Nodes load current and staged versions without a command."""

from desktop_disk import read_disk
from local_cluster import BLOCK_SIZE, make_image_bytes
from processes import wait_until

CURRENT_CONTENT = make_image_bytes(seed=1)
STAGED_CONTENT = make_image_bytes(seed=2)
BLOCK_COUNT = (len(CURRENT_CONTENT) + len(STAGED_CONTENT)) // BLOCK_SIZE


def wait_until_preloaded(nodes):
    def sum_metric(name):
        return sum(node.get_metric(name) for node in nodes)

    wait_until(
        lambda: sum_metric("bootcache_node_preloaded_blocks_total") == BLOCK_COUNT
        and sum_metric("bootcache_preload_pending_versions") == 0,
        "the nodes to preload both versions",
    )
    assert sum_metric("bootcache_preload_incomplete_versions") == 0


def test_nodes_read_each_block_once_across_a_restart_and_a_boot(cluster):
    array = cluster.start_array()
    cluster.start_hosts(3, node_options=["--preload"])
    cluster.publish_image("lab", CURRENT_CONTENT)
    cluster.publish_image("lab", STAGED_CONTENT, "--staged")
    wait_until_preloaded(cluster.nodes)
    assert array.count_data_reads() == BLOCK_COUNT

    for node in cluster.nodes:
        node.restart()
    wait_until_preloaded(cluster.nodes)
    assert read_disk(cluster.create_desktop("desktop", "lab")) == CURRENT_CONTENT
    assert array.count_data_reads() == BLOCK_COUNT
