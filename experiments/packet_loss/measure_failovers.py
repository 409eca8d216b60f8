#!/usr/bin/python3
"""Counts false failovers of real agents and nodes over a path that loses packets.

Usage, as root: measure_failovers.py LOSS_FRACTION [ROUTE_OPTION...], as in `0.03 rto_min 50ms`
With `--stall`, the agents' host or one node stalls every 10 s, as under steal time.

Agents and nodes run in two private network namespaces, joined by TUN devices whose relay drops
and delays packets. See journal/peer-health.md.
"""

import argparse
import contextlib
import ctypes
import fcntl
import multiprocessing
import os
import random
import select
import signal
import struct
import subprocess
import sys
import tempfile
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/integration"))

from local_cluster import BLOCK_SIZE, Cluster, connect_nbd, make_image_bytes  # noqa: E402

HOST_COUNT = 8
READERS_PER_HOST = 4
BLOCK_COUNT = 2048
CONNECT_SECONDS = 5
READ_SECONDS = 60
ONE_WAY_DELAY_SECONDS = 0.01
STALL_INTERVAL_SECONDS = 10
AGENT_ADDRESS, NODE_ADDRESS = "192.0.2.1", "192.0.2.2"
CLONE_NEWNET, TUNSETIFF, IFF_TUN_NO_PI = 0x40000000, 0x400454CA, 0x1001
LIBC = ctypes.CDLL(None)
IS_DROPPING = multiprocessing.RawValue(ctypes.c_bool)  # A stopped relay must hold no lock.


def open_tunnel(local_address: str, remote_address: str, route_options: str) -> tuple[int, int]:
    """Return the current network namespace and a new TUN device in it, as descriptors."""
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH22x", b"lossy", IFF_TUN_NO_PI))
    commands = f"address add {local_address} peer {remote_address} dev lossy\n"
    commands += "link set lossy up txqueuelen 10000\nlink set lo up\n"
    commands += f"route replace {remote_address} dev lossy {route_options}\n"
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY), tunnel


def relay_packets(tunnels: list[int], loss_fraction: float) -> None:
    packets: deque[tuple[float, int, bytes]] = deque()
    while True:
        timeout = max(packets[0][0] - time.monotonic(), 0) if packets else None
        for source in select.select(tunnels, [], [], timeout)[0]:
            packet = os.read(source, 2048)
            if random.random() >= loss_fraction and not IS_DROPPING.value:
                destination = tunnels[1 - tunnels.index(source)]
                packets.append((time.monotonic() + ONE_WAY_DELAY_SECONDS, destination, packet))
        while packets and packets[0][0] <= time.monotonic():
            os.write(*packets.popleft()[1:])


def read_random_blocks(uri: str) -> list[float]:
    """Return the latency of each read, in seconds."""
    latencies = []
    with connect_nbd(uri) as disk:
        deadline = time.monotonic() + READ_SECONDS
        while (start_time := time.monotonic()) < deadline:
            disk.pread(BLOCK_SIZE, random.randrange(BLOCK_COUNT) * BLOCK_SIZE)
            latencies.append(time.monotonic() - start_time)
    return latencies


def stall_repeatedly(kind: str, seconds: list[float], cluster: Any, relay_pid: int) -> None:
    """A stalled host's tunnel queues its packets, or drops them if `kind` ends in -loss."""
    agent_pids = [agent.pid for agent in cluster.agents]
    stall_count = READ_SECONDS // STALL_INTERVAL_SECONDS
    for index in range(stall_count):
        time.sleep(STALL_INTERVAL_SECONDS - 2)
        pids = {"agents": [*agent_pids, relay_pid], "agents-loss": agent_pids,
                "node": [cluster.nodes[index].pid]}[kind]
        if kind.endswith("-loss"):
            IS_DROPPING.value = True
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(seconds[0] + (seconds[1] - seconds[0]) * index / (stall_count - 1))
        IS_DROPPING.value = False
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        time.sleep(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("loss_fraction", type=float)
    parser.add_argument("route_options", nargs="*")
    parser.add_argument("--stall", choices=("agents", "agents-loss", "node"))
    parser.add_argument("--stall-seconds", type=float, nargs=2, default=[0.3, 0.7])
    options = parser.parse_args()
    loss_fraction, route_options = options.loss_fraction, " ".join(options.route_options)
    assert LIBC.unshare(CLONE_NEWNET) == 0
    agent_namespace, agent_tunnel = open_tunnel(AGENT_ADDRESS, NODE_ADDRESS, route_options)
    assert LIBC.unshare(CLONE_NEWNET) == 0
    _, node_tunnel = open_tunnel(NODE_ADDRESS, AGENT_ADDRESS, route_options)
    relay_arguments = ([agent_tunnel, node_tunnel], loss_fraction)
    relay = multiprocessing.Process(target=relay_packets, args=relay_arguments, daemon=True)
    relay.start()
    assert relay.pid is not None
    with tempfile.TemporaryDirectory() as path, contextlib.closing(Cluster(Path(path))) as cluster:
        cluster.publish_image("image", make_image_bytes(BLOCK_COUNT * BLOCK_SIZE))
        reserve_port = cluster.reserve_port

        def reserve_node_port() -> object:
            port = reserve_port()
            port.address = f"{NODE_ADDRESS}:{port.number}"
            return port

        cluster.reserve_port = reserve_node_port
        cluster.start_hosts(HOST_COUNT, roles=["node"])
        cluster.reserve_port = reserve_port
        assert LIBC.setns(agent_namespace, CLONE_NEWNET) == 0
        agent_options = ["--no-boot-profiles", "--no-readahead"]
        cluster.start_hosts(HOST_COUNT, roles=["agent"], agent_options=agent_options)
        uris = [cluster.create_desktop("desktop", "image", agent=agent) for agent in cluster.agents]
        time.sleep(CONNECT_SECONDS)
        with ThreadPoolExecutor(HOST_COUNT * READERS_PER_HOST) as executor:
            results = executor.map(read_random_blocks, uris * READERS_PER_HOST)
            if options.stall:
                stall_repeatedly(options.stall, options.stall_seconds, cluster, relay.pid)
            latencies = sorted(latency for result in results for latency in result)
        failure_count, fallback_count = (
            sum(agent.get_metric(f"bootcache_{name}_total") for agent in cluster.agents)
            for name in ("peer_failures", "cluster_fallback_reads"))
    print(f"{failure_count=:.0f} {fallback_count=:.0f} read_count={len(latencies)} "
          f"median_seconds={latencies[len(latencies) // 2]:.3f} max_seconds={latencies[-1]:.3f}")


if __name__ == "__main__":
    main()
