"""Daemons that start before an interface has their address, and names with several addresses."""

import subprocess
import sys

import pytest

from desktop_disk import read_disk
from local_cluster import BOOTCACHE, make_image_bytes
from processes import wait_until

NAMESPACE_ARGUMENTS = ["unshare", "--map-root-user", "--net", "--mount"]
IMAGE = make_image_bytes()
READINESS_SCRIPT = """
import http.client, sys
connection = http.client.HTTPConnection(sys.argv[1])
connection.request("GET", "/health/ready")
response = connection.getresponse()
print(response.status, response.read().decode().strip(), end="")
"""


def start_namespace(cluster):
    """Return the prefix that runs a command in a new network namespace with only loopback."""
    if subprocess.run([*NAMESPACE_ARGUMENTS, "true"]).returncode != 0:
        pytest.skip("this machine does not permit user namespaces")
    hosts_path = cluster.directory / "hosts"
    hosts_path.write_text("192.0.2.1 host1.invalid\n")
    script = 'mount --bind "$0" /etc/hosts && ip link set lo up && echo ready && exec sleep inf'
    namespace = cluster.spawn_process(
        "namespace", [*NAMESPACE_ARGUMENTS, "sh", "-c", script, hosts_path])
    namespace.wait_for_log("ready")
    return ["nsenter", f"--target={namespace.pid}", "--user", "--net", "--mount",
            "--preserve-credentials"]


@pytest.mark.parametrize("host", ["192.0.2.1", "host1.invalid"])
def test_daemons_serve_desktops_before_their_address_appears(cluster, host):
    prefix = start_namespace(cluster)
    program = BOOTCACHE.resolve()
    daemons = cluster.register_host()
    cluster.run_command(
        "host", "add", "host1", "--replace", "--node", f"{host}:7400", "--agent", f"{host}:7401")
    cluster.publish_image("base", IMAGE)
    for daemon in daemons:
        daemon.arguments[:1] = [*prefix, program]
        daemon.arguments += ["--metrics-listen", f"{host}:{daemon.metrics_port.number}"]
        daemon.start()

    def run_status():
        return subprocess.run([*prefix, program, "status"], env=cluster.environment).returncode

    assert read_disk(cluster.create_desktop("desktop", "base")) == IMAGE
    assert run_status() == 1
    subprocess.run([*prefix, "ip", "address", "add", "192.0.2.1/32", "dev", "lo"], check=True)
    wait_until(lambda: run_status() == 0)


def test_daemon_is_not_ready_until_it_listens(cluster):
    prefix = start_namespace(cluster)
    [agent] = cluster.register_host(roles=["agent"])
    cluster.run_command("host", "add", "host1", "--replace", "--agent", "192.0.2.1:7401")
    agent.arguments[:1] = [*prefix, BOOTCACHE.resolve()]
    agent.start()

    def fetch_readiness():
        arguments = [*prefix, sys.executable, "-c", READINESS_SCRIPT, agent.metrics_port.address]
        return subprocess.check_output(arguments, text=True)

    assert fetch_readiness() == "503 host1 cannot listen on 192.0.2.1:7401"
    subprocess.run([*prefix, "ip", "address", "add", "192.0.2.1/32", "dev", "lo"], check=True)
    wait_until(lambda: fetch_readiness() == "200 ready")


def test_daemon_listens_on_every_address_of_its_name(cluster):
    def run_in_namespace(*arguments):
        return subprocess.run([*prefix, *arguments], env=cluster.environment).returncode == 0

    prefix = start_namespace(cluster)
    hosts_path = cluster.directory / "hosts"
    addresses = ["::1", "127.0.0.1", "127.0.0.1", "192.0.2.1"]
    hosts_path.write_text("".join(f"{address} host1.invalid\n" for address in addresses))
    [agent] = cluster.register_host(roles=["agent"])
    cluster.run_command("host", "add", "host1", "--replace", "--agent", "host1.invalid:7401")
    agent.arguments[:1] = [*prefix, BOOTCACHE.resolve()]
    agent.arguments += ["--metrics-listen", "host1.invalid:7411"]
    agent.start()
    assert run_in_namespace("ip", "address", "add", "192.0.2.1/32", "dev", "lo")
    for address in addresses:
        hosts_path.write_text(f"{address} host1.invalid\n")
        wait_until(lambda: run_in_namespace(BOOTCACHE.resolve(), "status") and run_in_namespace(
            sys.executable, "-c", READINESS_SCRIPT, "host1.invalid:7411"), f"replies on {address}")
