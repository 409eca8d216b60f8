"""A read waits at most 6 s for a node whose mount is stale, and agents detect that node in about 4 s.

The mount of one host does not show a publish. A desktop of the previous version keeps reading 20 uncached blocks per
second, while a desktop on a healthy host reads the new version in requests of 1 MiB, 8 at a time.
The control reads an image that the stale mount has.
"""

import random
import shutil
import threading
import time

from cluster import REPOSITORY, Cluster
from common import BLOCK_SIZE, MIB, WORK_DIRECTORY, assert_control, assert_property
from nbd_client import READ, Client
from readpath_support import get_block_bytes, publish_random_image, send_block_reads

HOST_COUNT = 4
STALE_HOST = 3
OLD_BLOCK_COUNT = 3000
REQUEST_COUNT = 32
QUEUE_DEPTH = 8
MAX_LATENCY_S = 7


def read_previous_version(client):
    for block_index in random.Random(1).sample(range(OLD_BLOCK_COUNT), OLD_BLOCK_COUNT):
        send_block_reads(client, [block_index])
        time.sleep(0.05)
        if len(client.pending) >= 16:
            client.receive_reply()


def measure_latencies(client, seed):
    """Return the longest latency and the total duration in seconds."""
    start_times, latencies = {}, []
    offsets = [index * MIB for index in range(REQUEST_COUNT)]
    start_time = time.monotonic()
    while offsets or client.pending:
        while offsets and len(client.pending) < QUEUE_DEPTH:
            start_times[client.next_cookie] = time.monotonic()
            client.send_request(READ, offsets.pop(0), MIB)
        reply = client.receive_reply()
        latencies.append(time.monotonic() - start_times[reply.cookie])
        is_correct = not reply.error and reply.data[:BLOCK_SIZE] == get_block_bytes(seed, reply.offset // BLOCK_SIZE)
        assert_property(is_correct, f"wrong reply at offset={reply.offset}")
    return max(latencies), time.monotonic() - start_time


def run_check():
    cluster = Cluster(HOST_COUNT, node_memory_mib=512, agent_memory_mib=256)
    publish_random_image(cluster, "control", REQUEST_COUNT * MIB // BLOCK_SIZE)
    publish_random_image(cluster, "image", OLD_BLOCK_COUNT, seed="old")
    replica = shutil.copytree(REPOSITORY, WORK_DIRECTORY / "replica")
    for role in ("node", "agent"):
        cluster.repositories[role, STALE_HOST] = replica
    cluster.start_daemons()
    old_client = Client(cluster.create_desktop(1, "old"))
    threading.Thread(target=read_previous_version, args=(old_client,), daemon=True).start()
    control_latency_s, _ = measure_latencies(Client(cluster.create_desktop(0, "control", "control")), "control")
    assert_control(control_latency_s < MAX_LATENCY_S, f"before the publish: {control_latency_s=:.1f}")
    publish_random_image(cluster, "image", REQUEST_COUNT * MIB // BLOCK_SIZE, seed="new")
    latency_s, duration_s = measure_latencies(Client(cluster.create_desktop(0, "new"), 200), "new")
    message = f"{REQUEST_COUNT} reads of 1 MiB: {duration_s=:.1f}, longest {latency_s=:.1f}; {control_latency_s=:.1f}"
    assert_property(latency_s < MAX_LATENCY_S, message)
    return message
