"""No read waits without limit for a node whose mount is stale, however many misses were sent to it before.

The scenario is that of stale_node_delays_every_miss, with single blocks, 64 at a time. The control is the first 256
blocks, each of which takes at most 7 s.
"""

import shutil
import threading
import time

from cluster import REPOSITORY, Cluster
from common import WORK_DIRECTORY, assert_control, assert_property
from nbd_client import Client
from readpath_support import publish_random_image, read_blocks, send_block_reads

HOST_COUNT = 3
STALE_HOST = 2
OLD_BLOCK_COUNT = 8000
NEW_BLOCK_COUNT = 1024
QUEUE_DEPTH = 64
CONTROL_BATCH_COUNT = 4
TIMEOUT_S = 70


def read_previous_version(client):
    for block_index in range(OLD_BLOCK_COUNT):
        send_block_reads(client, [block_index])
        time.sleep(0.02)
        if len(client.pending) >= 16:
            client.receive_reply()


def run_check():
    cluster = Cluster(HOST_COUNT, node_memory_mib=512, agent_memory_mib=256, has_prefetch=False)
    publish_random_image(cluster, "image", OLD_BLOCK_COUNT, seed="old")
    replica = shutil.copytree(REPOSITORY, WORK_DIRECTORY / "replica")
    for role in ("node", "agent"):
        cluster.repositories[role, STALE_HOST] = replica
    cluster.start_daemons()
    publish_random_image(cluster, "image", NEW_BLOCK_COUNT, seed="new")
    old_client = Client(cluster.create_desktop(1, "old", "image@1"))
    threading.Thread(target=read_previous_version, args=(old_client,), daemon=True).start()
    client = Client(cluster.create_desktop(0, "new"))
    assert_control(read_blocks(client, "new", [0], TIMEOUT_S) == 1, "no reply for block 0")
    durations = []
    for start_index in range(0, NEW_BLOCK_COUNT, QUEUE_DEPTH):
        start_time = time.monotonic()
        reply_count = read_blocks(client, "new", range(start_index, start_index + QUEUE_DEPTH), TIMEOUT_S)
        durations.append(round(time.monotonic() - start_time, 1))
        message = f"{QUEUE_DEPTH - reply_count} reads are unanswered at {start_index=}; {durations=}"
        (assert_control if len(durations) <= CONTROL_BATCH_COUNT else assert_property)(durations[-1] < 7, message)
    return message
