"""With many hosts per node, agents send planned blocks to each other."""

import itertools

from local_cluster import BLOCK_SIZE, connect_nbd, make_image_bytes
from processes import wait_until

AGENT_COUNT = 8
BLOCK_COUNT = 256
# Each block compresses to a little over half of its size.
CONTENT = b"".join(make_image_bytes(BLOCK_SIZE // 2, seed) + bytes(BLOCK_SIZE // 2)
                   for seed in range(BLOCK_COUNT))
GROUP_METRIC = "bootcache_cluster_group_blocks_total"


def boot_desktop(cluster, agent):
    """Read one block per poll until other agents have delivered some, and then the whole image."""
    offsets = itertools.cycle(range(0, len(CONTENT), BLOCK_SIZE))
    with connect_nbd(cluster.create_desktop("desktop", "image", agent=agent)) as disk:
        wait_until(lambda: disk.pread(BLOCK_SIZE, next(offsets))
                   and agent.get_metric(GROUP_METRIC) > BLOCK_COUNT / 2, "blocks from other agents")
        assert disk.pread(len(CONTENT), 0) == CONTENT


def test_agents_of_one_node_get_planned_blocks_from_each_other(cluster):
    cluster.publish_image("image", CONTENT)
    trace = cluster.directory / "trace.csv"
    trace.write_text(f"issue_us,complete_us,op,offset,length\n0,1,read,0,{len(CONTENT)}\n")
    cluster.run_command("image", "profile", "image", "--trace", trace)
    cluster.start_array()
    cluster.start_hosts(1, roles=["node"], node_options=["--preload"])
    wait_until(lambda: cluster.array.count_data_reads() == BLOCK_COUNT, "the node's preloading")
    options = ["--no-readahead", "--no-preload"]
    cluster.start_hosts(AGENT_COUNT, roles=["agent"], agent_options=options)
    cluster.run_command("status")
    for agent in cluster.agents:
        boot_desktop(cluster, agent)

    assert cluster.array.count_data_reads() == BLOCK_COUNT
    sent_bytes = cluster.nodes[0].get_metric("bootcache_node_sent_bytes_total")
    assert sent_bytes < 0.75 * AGENT_COUNT * len(CONTENT)
