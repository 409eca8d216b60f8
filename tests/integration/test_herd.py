"""2,000 desktops miss one block at once, counted in the array's own log."""

import resource
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from local_cluster import BLOCK_SIZE, connect_nbd, make_image_bytes
from processes import TIMEOUT_SECONDS, wait_until

DESKTOP_IDS = [f"d{index}" for index in range(500)]
IMAGE = make_image_bytes(BLOCK_SIZE)


def connect_client(uri):
    client = nbd.NBD()
    client.connect_uri(uri)
    return client


def connect_desktops(cluster, agent):
    result = cluster.run_desktop_command("create", *DESKTOP_IDS, "--image", "lab", agent=agent)
    with ThreadPoolExecutor(100) as executor:
        return list(executor.map(connect_client, result.stdout.split()))


def find_owner(cluster):
    """Read the block through the first agent, and return the node that reads the array for it."""
    uri = cluster.create_desktop("probe", "lab")
    with connect_nbd(uri) as client:
        client.pread(1, 1000 * BLOCK_SIZE)  # Loads only the fingerprint map.
        old_counts = [node.get_metric("bootcache_array_reads_total") for node in cluster.nodes]
        client.pread(1, 0)
    [owner] = [node for node, old_count in zip(cluster.nodes, old_counts)
               if node.get_metric("bootcache_array_reads_total") > old_count]
    return owner


@pytest.mark.release_only
def test_herd_costs_one_array_read_although_the_owner_and_the_first_waiter_exit(cluster):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster.publish_image("lab", IMAGE + bytes(1000 * BLOCK_SIZE))
    array = cluster.start_array()
    cluster.start_hosts(5, agent_options=["--no-boot-profiles"])  # A profile would prefetch it.
    owner = find_owner(cluster)
    agents = cluster.agents[1:]
    clients = [client for agent in agents for client in connect_desktops(cluster, agent)]
    assert cluster.array.count_data_reads() == 1
    for client in clients[::len(DESKTOP_IDS)]:
        client.pread(1, 1000 * BLOCK_SIZE)

    owner.kill()
    array.pause()
    buffers = [nbd.Buffer(4096) for _ in clients]
    cookies = [client.aio_pread(buffer, 0) for client, buffer in zip(clients, buffers)]
    wait_until(lambda: all(agent.get_metric("bootcache_coalesced_misses_total")
                           >= len(DESKTOP_IDS) - 1 for agent in agents), "every request")
    del clients[0], buffers[0], cookies[0]  # Closes the socket.
    array.resume()

    for client, buffer, cookie in zip(clients, buffers, cookies):
        while not client.aio_command_completed(cookie):
            assert client.poll(1000 * TIMEOUT_SECONDS)
        assert buffer.to_bytearray() == IMAGE[:4096]
    assert cluster.array.count_data_reads() == 2
