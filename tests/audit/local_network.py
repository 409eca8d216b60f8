"""A network namespace for each host of a local audit, so that packets can be dropped by sender."""

import contextlib
import ctypes
import itertools
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from local_cluster import Cluster

CLONE_NEWNS = 0x20000
CLONE_NEWNET = 0x40000000
COMMAND_ADDRESS = "10.9.0.254"
ARRAY_ADDRESS = "10.9.0.253"
FIRST_PORT = 7400
LINK_RATE = "400mbit"


def run_program(*arguments: object) -> None:
    subprocess.run(list(map(str, arguments)), check=True)


def enter_private_namespaces() -> None:
    """Give this thread and its later children their own mounts and network, which needs root."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), f"unshare: {os.strerror(ctypes.get_errno())}")
    run_program("mount", "--make-rprivate", "/")
    run_program("ip", "link", "set", "lo", "up")


class Port(NamedTuple):
    number: int
    address: str


class NetworkCluster(Cluster):  # type: ignore[misc]
    """Two bridges, `main` and `remote`, and a link between them. Commands run on the first."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.host_addresses: dict[str, str] = {}
        self._port_numbers = itertools.count(FIRST_PORT)
        self._table_numbers = itertools.count()
        run_program("ip", "link", "add", "name", "main-link", "type", "veth",
                    "peer", "name", "remote-link")
        for index, bridge in enumerate(("main", "remote")):
            run_program("ip", "link", "add", "name", bridge, "type", "bridge")
            run_program("ip", "link", "set", bridge, "address", f"02:00:00:00:00:0{index}", "up")
            run_program("ip", "link", "set", f"{bridge}-link", "master", bridge, "up")
        run_program("tc", "qdisc", "add", "dev", "main-link", "root", "tbf", "rate", LINK_RATE,
                    "burst", "128k", "latency", "100ms")
        for address in (COMMAND_ADDRESS, ARRAY_ADDRESS):
            run_program("ip", "address", "add", f"{address}/24", "dev", "main")

    def create_namespace(self, bridge: str) -> None:
        """Create the namespace of the host that register_host adds next."""
        number = len(self.host_addresses) + 1
        host = f"host{number}"
        self.host_addresses[host] = f"10.9.0.{number}"
        path = self.directory / f"{host}.netns"
        path.touch()
        run_program("unshare", f"--net={path}", "ip", "link", "set", "lo", "up")
        run_program("ip", "link", "add", "name", host, "type", "veth",
                    "peer", "name", "eth0", "netns", path)
        run_program("ip", "link", "set", host, "master", bridge, "up")
        prefix = self.get_command_prefix(host)
        run_program(*prefix, "ip", "address", "add", f"10.9.0.{number}/24", "dev", "eth0")
        run_program(*prefix, "ip", "link", "set", "eth0", "up")

    def reserve_port(self) -> Port:
        number = next(self._port_numbers)
        return Port(number, f"10.9.0.{len(self.host_addresses)}:{number}")

    def get_command_prefix(self, host: str) -> list[str]:
        return ["nsenter", f"--net={self.directory / host}.netns"]

    def read_link_bytes(self) -> int:
        """Return how many bytes the link has delivered to the remote site."""
        statistics = Path("/proc/thread-self/net/dev").read_text()
        return int(statistics.partition("remote-link:")[2].split()[0])

    @contextlib.contextmanager
    def block_packets(
        self, host: str, addresses: list[str], metrics_ports: list[int], mode: str
    ) -> Iterator[None]:
        """Separate `host` from `addresses`, except for requests to its `metrics_ports`.

        `mode` is `both`, `input` or `output` for the dropped direction, or `reset`.
        """
        table = f"inet fault{next(self._table_numbers)}"
        peers, ports = ", ".join(addresses), ", ".join(map(str, metrics_ports))
        action = "reject with tcp reset" if mode == "reset" else "drop"
        rules = {"input": f"ip saddr {{ {peers} }} tcp dport != {{ {ports} }}",
                 "output": f"ip daddr {{ {peers} }} tcp sport != {{ {ports} }}"}
        if mode == "reset":  # The resets themselves must leave the host.
            rules["output"] += " tcp flags & rst == 0"
        chains = " ".join(
            f"chain {hook} {{ type filter hook {hook} priority 0; {rule} {action}; }};"
            for hook, rule in rules.items() if mode in (hook, "both", "reset"))
        run_program(*self.get_command_prefix(host), "nft", f"table {table} {{ {chains} }}")
        try:
            yield
        finally:
            run_program(*self.get_command_prefix(host), "nft", f"delete table {table}")
