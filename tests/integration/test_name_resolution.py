"""Daemons that are registered by host name, while name resolution fails or hangs."""

import os
import subprocess
import tarfile

import pytest

from fixture_content import ARCHIVES
from local_cluster import BOOTCACHE, connect_nbd, make_image_bytes

NAMESPACE_ARGUMENTS = ["unshare", "--map-root-user", "--mount"]
HOSTS = "127.0.0.1 host1.invalid host2.invalid\n"
IMAGE = make_image_bytes()


class NamedCluster:
    """Two hosts whose daemons resolve names only through a private /etc/hosts."""

    def __init__(self, cluster):
        self._cluster = cluster
        self.hosts_path = cluster.directory / "hosts"
        self.hosts_path.write_text(HOSTS)
        switch_path = cluster.directory / "nsswitch.conf"
        switch_path.write_text("hosts: files\n")
        self._prefix = [
            *NAMESPACE_ARGUMENTS, "sh", "-c",
            'mount --bind "$1" /etc/hosts && mount --bind "$2" /etc/nsswitch.conf && shift 2 && '
            'exec "$@"', "sh", self.hosts_path, switch_path,
        ]
        self.daemons = []
        for _ in range(2):
            node, agent = cluster.register_host()
            host = f"{node.name}.invalid"
            cluster.run_command(
                "host", "add", node.name, "--replace", "--node", f"{host}:{node.port.number}",
                "--agent", f"{host}:{agent.port.number}",
            )
            for daemon in (node, agent):
                daemon.arguments[:0] = self._prefix
                daemon.arguments += ["--metrics-listen", f"{host}:{daemon.metrics_port.number}"]
                self.daemons.append(daemon)
        cluster.publish_image("base", IMAGE)

    def start_daemons(self):
        for daemon in self.daemons:
            daemon.start()

    def fail_lookups(self):
        self.hosts_path.write_text("")

    def block_lookups(self):
        """Affects the daemons that start afterwards."""
        self.hosts_path.unlink()
        os.mkfifo(self.hosts_path)

    def run_status(self):
        return subprocess.run([*self._prefix, BOOTCACHE, "status"], env=self._cluster.environment)


@pytest.fixture
def named_cluster(cluster):
    if subprocess.run([*NAMESPACE_ARGUMENTS, "true"]).returncode != 0:
        pytest.skip("this machine does not permit user namespaces")
    return NamedCluster(cluster)


@pytest.mark.parametrize("start_outage", [NamedCluster.fail_lookups, NamedCluster.block_lookups])
@pytest.mark.tmpfs
def test_restarted_daemons_serve_through_their_peers(cluster, named_cluster, start_outage):
    named_cluster.start_daemons()
    agent = cluster.agents[0]
    uri = cluster.create_desktop("desktop", "base")
    with connect_nbd(uri) as disk:
        assert disk.pread(len(IMAGE), 0) == IMAGE
        disk.pwrite(b"written", 0)
    path = agent.storage_directory / "host-addresses.json"
    agent.wait_while_running(lambda: path.exists() and "host2" in path.read_text(), path.name)
    new_image = make_image_bytes(seed=2)
    for daemon in named_cluster.daemons:
        assert daemon.stop() == 0
        daemon.environment["TSAN_OPTIONS"] = "report_thread_leaks=0"  # Lookups stay blocked.
    cluster.publish_image("new", new_image)

    start_outage(named_cluster)
    for daemon in cluster.nodes + [agent]:
        daemon.start()
        assert daemon.port.is_listening()
    with connect_nbd(uri) as disk:
        assert disk.pread(len(IMAGE), 0) == b"written" + IMAGE[7:]
    with connect_nbd(cluster.create_desktop("new", "new")) as disk:
        assert disk.pread(len(new_image), 0) == new_image
    for node in cluster.nodes:
        assert node.get_metric("bootcache_node_sent_bytes_total") > 0
    assert agent.stop() == 0


@pytest.mark.parametrize("archive_path", ARCHIVES[2:], ids=lambda path: path.name)
def test_addresses_that_a_release_stored_are_used(cluster, named_cluster, archive_path):
    node = cluster.nodes[0]
    with tarfile.open(archive_path) as archive:
        content = archive.extractfile("host1/data/node/host-addresses.json").read()
    node.storage_directory.mkdir(parents=True)
    (node.storage_directory / "host-addresses.json").write_bytes(
        content.replace(b"localhost", b"host1.invalid"))
    named_cluster.fail_lookups()
    node.start()
    node.wait_while_running(node.port.is_listening, "the node to listen")


@pytest.mark.parametrize("stored_text", [
    None, "{damaged", '{"format_version": 1, "hosts": {"host1.invalid": ["not an address"]}}',
])
def test_daemons_without_known_addresses_serve_and_listen_later(
    cluster, named_cluster, stored_text
):
    if stored_text:
        cluster.agents[0].storage_directory.mkdir(parents=True)
        (cluster.agents[0].storage_directory / "host-addresses.json").write_text(stored_text)
    named_cluster.fail_lookups()
    named_cluster.start_daemons()
    with connect_nbd(cluster.create_desktop("desktop", "base")) as disk:
        assert disk.pread(len(IMAGE), 0) == IMAGE
    assert "listen_address_unresolved address=host1.invalid" in cluster.agents[0].read_log()

    named_cluster.hosts_path.write_text(HOSTS)
    for daemon in named_cluster.daemons:
        for port in (daemon.port, daemon.metrics_port):
            daemon.wait_while_running(port.is_listening, f"port {port.number}")
    assert named_cluster.run_status().returncode == 0
