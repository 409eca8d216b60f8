"""`host drain --wait` moves a node's blocks to the others, so a preloaded version needs no array read.

Each node's disk can hold the whole current version. Superseded versions stay on the disks, which are under 90% full.
The drain copies their blocks too, and the receiver deletes its oldest segments, which hold the current version's
unchanged blocks. The control is a drain before any version is superseded.
"""

import shutil
import signal

from cluster import Cluster
from common import WORK_DIRECTORY, assert_control, assert_property, wait_until
from nbd_client import Client
from readpath_support import get_block_bytes, get_daemon_statuses, read_blocks

BLOCK_COUNT = 1600  # 100 MiB.
PATCHED_BLOCK_COUNT = 640
VERSION_COUNT = 5
HOSTS = (0, 1)


def publish_version(cluster, version):
    path = WORK_DIRECTORY / "source.raw"
    seeds = [version if index < PATCHED_BLOCK_COUNT else "base" for index in range(BLOCK_COUNT)]
    path.write_bytes(b"".join(get_block_bytes(seed, index) for index, seed in enumerate(seeds)))
    cluster.run_command("image", "publish", "image", path, "--format", "raw")


def wait_for_preloading(cluster):
    is_loaded = wait_until(lambda: cluster.run_command("image", "warm", "--check", check=False).returncode == 0, 30)
    assert_control(is_loaded, "the current version was not preloaded")


def get_receiver_metric(cluster, name):
    status = next(status for status in get_daemon_statuses(cluster) if status["role"] == "node")
    return int(status["metrics"][name])


def count_reads_after_drain(cluster, desktop):
    """Drain and stop the node of host1, read the unchanged blocks, and return the other node's array read count."""
    client = Client(cluster.create_desktop(0, desktop))
    initial_count = get_receiver_metric(cluster, "bootcache_array_reads_total")
    cluster.run_command("host", "drain", "host1", "--wait")
    cluster.stop_daemon("node", 1, signal.SIGTERM)
    for start in range(PATCHED_BLOCK_COUNT, BLOCK_COUNT, 32):
        assert_property(read_blocks(client, "base", range(start, start + 32), 20) == 32, f"no reply at block {start}")
    client.close()
    return get_receiver_metric(cluster, "bootcache_array_reads_total") - initial_count


def run_check():
    cluster = Cluster(len(HOSTS), node_memory_mib=8, agent_memory_mib=8, has_prefetch=False)
    cluster.options["node"] = ["--disk", "176MiB", "--preload"]
    publish_version(cluster, 1)
    cluster.start_daemons()
    wait_for_preloading(cluster)
    control_count = count_reads_after_drain(cluster, "control")
    assert_control(control_count == 0, f"without superseded versions: array_read_count={control_count}")

    cluster.stop_daemon("node", 0)
    cluster.run_command("host", "resume", "host1")
    for host in HOSTS:
        shutil.rmtree(WORK_DIRECTORY / f"node{host}")
        cluster.start_daemon("node", host)
    cluster.wait_until_ready()
    wait_for_preloading(cluster)
    for version in range(2, VERSION_COUNT + 1):
        publish_version(cluster, version)
        wait_for_preloading(cluster)
    array_read_count = count_reads_after_drain(cluster, "desktop")
    reread_count = get_receiver_metric(cluster, "bootcache_array_rereads_total")
    message = f"{BLOCK_COUNT - PATCHED_BLOCK_COUNT} blocks after the drain: {array_read_count=} {reread_count=}"
    assert_property(array_read_count == 0, message)
    return message
