"""Reads complete while the array, a node or a --no-copy source fails."""

from pathlib import Path

import nbd
import pytest

from fuse_mount import mount_repository
from local_cluster import BLOCK_SIZE, MIB, connect_nbd, make_image_bytes
from processes import TIMEOUT_SECONDS, wait_until

IMAGE = make_image_bytes(16 * MIB)
EXTERNAL_IMAGE_SIZE = 41 * MIB
NO_PREFETCH = ["--no-boot-profiles", "--no-readahead"]


class PendingRead:
    def __init__(self, client, offset, length=BLOCK_SIZE):
        self._client = client
        self._buffer = nbd.Buffer(length)
        self._cookie = client.aio_pread(self._buffer, offset)

    def wait_for_bytes(self):
        while not self._client.aio_command_completed(self._cookie):
            assert self._client.poll(1000 * TIMEOUT_SECONDS), "the read has no reply"
        return self._buffer.to_bytearray()


def boot_desktop(cluster, desktop_id, image="lab", agent=None):
    """Return a client whose agent has loaded the fingerprint map."""
    client = nbd.NBD()
    client.connect_uri(cluster.create_desktop(desktop_id, image, agent=agent))
    client.pread(1, client.get_size() - 1)
    return client


@pytest.mark.parametrize("fault", ["pause", "restart"])
def test_cached_block_is_served_when_its_node_returns_during_an_array_hang(cluster, fault):
    cluster.publish_image("lab", IMAGE)
    array = cluster.start_array()
    cluster.start_hosts(agent_options=NO_PREFETCH)
    cluster.start_hosts(roles=["agent"], agent_options=NO_PREFETCH)
    [node], agent = cluster.nodes, cluster.agents[1]
    with connect_nbd(cluster.create_desktop("first", "lab")) as client:
        client.pread(BLOCK_SIZE, 0)

    client = boot_desktop(cluster, "second", agent=agent)
    cluster.agents[0].stop()  # It has the block too.
    array.pause()
    node.pause() if fault == "pause" else node.stop()
    read = PendingRead(client, 0)
    wait_until(lambda: agent.get_metric("bootcache_array_outstanding_reads"), "the fallback")
    node.resume() if fault == "pause" else node.start()

    assert read.wait_for_bytes() == IMAGE[:BLOCK_SIZE]


def test_reads_succeed_without_nodes_while_half_of_the_array_reads_fail(cluster):
    cluster.publish_image("lab", IMAGE)
    trigger_path = cluster.directory / "fail"
    cluster.start_array(["error"], ["error-pread-rate=50%", f"error-pread-file={trigger_path}"])
    cluster.start_hosts(roles=["agent"], agent_options=NO_PREFETCH)

    client = boot_desktop(cluster, "desktop1")
    trigger_path.touch()

    assert client.pread(len(IMAGE), 0) == IMAGE


@pytest.mark.parametrize("damaged_content", [b"", bytes(len(IMAGE))], ids=["short", "corrupt"])
def test_read_outlasts_short_and_corrupt_replies(cluster, damaged_content):
    data_path = Path(cluster.publish_image("lab", IMAGE)["data_path"])
    cluster.start_hosts(agent_options=NO_PREFETCH)
    agent = cluster.agents[0]

    client = boot_desktop(cluster, "desktop1")
    data_path.chmod(0o600)
    data_path.write_bytes(damaged_content)
    read = PendingRead(client, 0)
    wait_until(lambda: agent.get_metric("bootcache_array_read_errors_total")
               + agent.get_metric("bootcache_array_fingerprint_mismatches_total") >= 4,
               "the agent's own attempts")
    data_path.write_bytes(IMAGE)

    assert read.wait_for_bytes() == IMAGE[:BLOCK_SIZE]


@pytest.fixture(params=["nbd", "file"])
def external_source(cluster, request):
    """The content and location of a source, and functions that start and end its hang."""
    content = make_image_bytes(EXTERNAL_IMAGE_SIZE, seed=2)
    path = cluster.repository / "external"
    path.write_bytes(content)
    if request.param == "file":
        with mount_repository(cluster) as mount:
            yield content, mount.path / path.name, mount.start_hang, mount.end_hang
        return
    port = cluster.reserve_port()
    arguments = ["nbdkit", "--foreground", "--ipaddr", "127.0.0.1", "--port", port.number]
    server = cluster.spawn_process("source", [*arguments, "--readonly", "file", path])
    server.wait_while_running(port.is_listening, "nbdkit to listen")
    yield content, f"nbd://{port.address}", server.pause, server.resume


@pytest.mark.parametrize("roles", [["node", "agent"], ["agent"]], ids=["node", "fallback"])
def test_hung_no_copy_source_delays_no_other_image(cluster, external_source, roles):
    external_image, location, start_hang, end_hang = external_source
    cluster.run_command("image", "publish", "external", location, "--no-copy")
    cluster.publish_image("lab", IMAGE)
    # As in a cluster of 15 hosts, a daemon may have fewer reads outstanding than the desktops send.
    cluster.run_command("cluster", "init", "--array-reads-per-second", 1000)
    cluster.start_hosts(roles=roles, agent_options=NO_PREFETCH)
    agent = cluster.agents[0]

    clients = [boot_desktop(cluster, f"external{index}", "external") for index in range(20)]
    start_hang()
    reads = [PendingRead(client, 2 * MIB * index, 2 * MIB)
             for index, client in enumerate(clients)]
    wait_until(lambda: agent.get_metric("bootcache_memory_misses_total") >= 280, "the misses")
    if cluster.nodes:
        wait_until(lambda: agent.get_metric("bootcache_cluster_failovers_total"), "a failover")

    client = nbd.NBD()
    client.connect_uri(cluster.create_desktop("lab1", "lab"))
    assert PendingRead(client, 0, MIB).wait_for_bytes() == IMAGE[:MIB]
    assert agent.get_metric("bootcache_peer_failures_total") == 0

    end_hang()
    assert b"".join(read.wait_for_bytes() for read in reads) == external_image[:40 * MIB]
