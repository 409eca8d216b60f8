"""Nodes load current and staged versions without a command."""

import pytest

from desktop_disk import read_disk
from local_cluster import BLOCK_SIZE, MIB, make_image_bytes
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


def test_both_daemons_reuse_the_space_of_removed_versions(cluster):
    options = ["--preload", "--memory", "16MiB"]
    cluster.start_hosts(node_options=[*options, "--disk", "20MiB"],
                        agent_options=[*options, "--disk", "0"])
    trace_path = cluster.directory / "trace.csv"
    trace_path.write_text(f"issue_us,complete_us,op,offset,length\n0,1,read,0,{7 * MIB}\n")
    for version in range(1, 6):
        cluster.publish_image("lab", make_image_bytes(7 * MIB, seed=version))
        cluster.run_command("image", "profile", "lab", "--trace", trace_path)
        if version > 1:
            cluster.run_command("image", "remove", f"lab@{version - 1}")

        wait_until(lambda: cluster.run_command("image", "warm", "lab", "--check",
                                               expected_code=None).returncode == 0,
                   f"the daemons to preload version {version}")


@pytest.mark.parametrize("profile_sizes_mib", [{"a": 1}, {"b": 1}, {"a": 1, "b": 2}])
def test_equal_content_under_two_names_becomes_ready(cluster, profile_sizes_mib):
    cluster.start_hosts(node_options=["--preload"], agent_options=["--preload"])
    for name in "ab":
        cluster.publish_image(name, make_image_bytes(4 * MIB))
    trace_path = cluster.directory / "trace.csv"
    for name, size_mib in profile_sizes_mib.items():
        trace_path.write_text(
            f"issue_us,complete_us,op,offset,length\n0,1,read,0,{size_mib * MIB}\n")
        cluster.run_command("image", "profile", name, "--trace", trace_path)

    wait_until(lambda: cluster.run_command("image", "warm", "a", "b", "--check",
                                           expected_code=None).returncode == 0,
               "the daemons to preload both images")
    cluster.run_command("image", "warm", "a", "b")
