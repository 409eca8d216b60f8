"""Hosts at remote sites, whose own nodes fetch each block once from the main site."""

import pytest

from local_cluster import BLOCK_SIZE, connect_nbd, make_image_bytes
from processes import wait_until
from releases import get_release_program

BLOCK_COUNT = 64
# Each block compresses to a little over half of its size.
CONTENT = b"".join(make_image_bytes(BLOCK_SIZE // 2, seed) + bytes(BLOCK_SIZE // 2)
                   for seed in range(BLOCK_COUNT))
NORTH = ["--site", "north"]


@pytest.fixture(autouse=True)
def publish_image(cluster):
    cluster.publish_image("image", CONTENT)
    cluster.start_array()


def read_image(cluster, agent, desktop_id="desktop"):
    with connect_nbd(cluster.create_desktop(desktop_id, "image", agent=agent)) as disk:
        for offset in range(0, len(CONTENT), BLOCK_SIZE):
            assert disk.pread(BLOCK_SIZE, offset) == CONTENT[offset:offset + BLOCK_SIZE]


def get_sites(cluster):
    return {site["name"]: site for site in cluster.run_json_command("status")["sites"]}


def list_host_sites(cluster):
    return [host["site"] for host in cluster.run_json_command("host", "list")]


def test_each_site_fetches_each_block_once_and_compressed(cluster):
    cluster.start_hosts(1)
    cluster.start_hosts(2, host_options=NORTH)
    cluster.start_hosts(1, roles=["agent"], host_options=["--site", "south"])
    cluster.run_command("status")
    for agent in reversed(cluster.agents):
        read_image(cluster, agent)

    assert cluster.array.count_data_reads() == BLOCK_COUNT
    assert [node.get_metric("bootcache_array_reads_total") for node in cluster.nodes[1:]] == [0, 0]
    sites = get_sites(cluster)
    assert sites["main"]["link_received_bytes"] == 0
    for name in ["north", "south"]:
        assert 0.5 < sites[name]["link_received_bytes"] / len(CONTENT) < 0.52
    assert sites["north"]["hosts"] == ["host2", "host3"]
    assert sites["north"]["link_round_trip_seconds"] > 0
    rows = [line.split() for line in cluster.run_command("status").stdout.splitlines()]
    assert ["south", "1", "0", "2.0", "MiB", "-"] in rows

    stats = ["stats", "--count", 1, "--interval", "10ms"]
    assert cluster.run_command(*stats).stdout.split("\n")[0].endswith("north_MiB/s  south_MiB/s")
    assert cluster.run_json_command(*stats)["link_bytes_per_second"] == {"north": 0, "south": 0}


def test_agent_asks_the_main_site_if_the_nodes_of_its_own_have_failed(cluster):
    cluster.start_hosts(1)
    cluster.start_hosts(1, host_options=NORTH)
    read_image(cluster, cluster.agents[0])
    cluster.nodes[1].kill()
    read_image(cluster, cluster.agents[1])
    assert cluster.array.count_data_reads() == BLOCK_COUNT


def test_running_host_changes_its_site(cluster):
    cluster.start_hosts(2)
    assert "site north" in cluster.run_command("host", "add", "host2", *NORTH).stdout
    cluster.run_command("status")
    read_image(cluster, cluster.agents[1])
    assert cluster.nodes[1].get_metric("bootcache_array_reads_total") == 0

    cluster.run_command("host", "add", "host2", "--site", "main")
    assert list(get_sites(cluster)) == ["main"]
    read_image(cluster, cluster.agents[0])
    assert cluster.array.count_data_reads() == BLOCK_COUNT


def test_remote_agents_get_their_boot_sets_through_their_site(cluster):
    cluster.environment["BOOTCACHE_PRELOAD"] = "true"
    options = {"node_options": ["--no-preload"], "agent_options": ["--disk", "64MiB"]}
    cluster.start_hosts(1, **options)
    read_image(cluster, cluster.agents[0])
    cluster.run_desktop_command("reset", "desktop")
    cluster.start_hosts(3, host_options=NORTH, **options)
    metric = "bootcache_agent_preloaded_blocks_total"
    wait_until(lambda: all(agent.get_metric(metric) >= BLOCK_COUNT for agent in cluster.agents[1:]),
               "the remote agents' boot sets")
    # The main site's agent and the remote site each got one copy.
    assert cluster.nodes[0].get_metric("bootcache_node_sent_bytes_total") < 2.2 * len(CONTENT)


def test_site_stays_until_it_is_changed_or_the_host_is_removed(cluster):
    address = ["--node", "127.0.0.1:1"]
    cluster.run_command("host", "add", "hv01", *address, *NORTH)
    cluster.run_command("host", "drain", "hv01")
    cluster.run_command("host", "add", "hv01", *address)
    assert list_host_sites(cluster) == ["north"]
    assert '"site": "north"' in cluster.run_command("host", "targets").stdout

    for site, message in [("North", "letter case"), ("MAIN", "letter case"),
                          ("a b", "site name"), ("", "site name")]:
        result = cluster.run_command("host", "add", "hv02", "--node", "127.0.0.1:2", "--site", site,
                                     expected_code=2)
        assert message in result.stderr
    cluster.run_command("host", "add", "hv01", "--node", "127.0.0.1:3", "--site", "south",
                        expected_code=1)
    assert list_host_sites(cluster) == ["north"]

    cluster.run_command("host", "remove", "hv01")
    cluster.run_command("host", "add", "hv01", *address)
    assert list_host_sites(cluster) == ["main"]


def test_daemons_of_the_previous_release_work_in_a_cluster_with_sites(cluster):
    for host_options in [[], [], NORTH, NORTH]:
        cluster.register_host(host_options=host_options)
    for daemon in [cluster.nodes[0], cluster.agents[0], cluster.agents[2]]:
        daemon.arguments[0] = get_release_program("0.4.0")
    for daemon in cluster.nodes + cluster.agents:
        daemon.start()
    for agent in cluster.agents:
        read_image(cluster, agent)
    assert cluster.array.count_data_reads() == BLOCK_COUNT
