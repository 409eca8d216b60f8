"""A publish causes no second array read of the hot blocks of a version that desktops still boot.

A lab's desktops name version 1, and their boots read 16 MiB, a quarter of the node's memory. Version 2 does not fit
on the node's disk next to all of version 1, and no desktop reads it. The node restarts between those boots and
the publish, as in an upgrade. In the control, it does not restart.
"""

import signal
import time

from common import BLOCK_SIZE, MIB, assert_control, assert_property
from history_cluster import RecordedCluster, RereadSummary, compute_fingerprint, read_blocks

AGENT_COUNT = 4
NODE_OPTIONS = ("--memory", "64MiB", "--disk", "256MiB")
IMAGE_SIZE = 208 * MIB
HOT_BLOCK_COUNT = 256
PRELOAD_DURATION_S = 12


def run_scenario(name, has_restart):
    with RecordedCluster(name, 1, AGENT_COUNT, node_options=NODE_OPTIONS) as cluster:
        cluster.publish_image(IMAGE_SIZE, 1)
        cluster.start_daemons()
        cluster.run_command("image", "warm")
        patched_indexes = [
            index for index in range(IMAGE_SIZE // BLOCK_SIZE)
            if compute_fingerprint(index, 1) != compute_fingerprint(index, 2)
        ]
        hot_indexes = patched_indexes[::len(patched_indexes) // HOT_BLOCK_COUNT][:HOT_BLOCK_COUNT]
        running_clients = [cluster.boot_desktop(host, image="image@1") for host in range(AGENT_COUNT - 1)]
        for client in running_clients:
            read_blocks(client, hot_indexes)
        if has_restart:
            cluster.stop_daemon("node", 0, signal.SIGTERM)
            cluster.start_daemon("node", 0)
            cluster.wait_until_ready()
        cluster.publish_image(IMAGE_SIZE, 2)
        time.sleep(PRELOAD_DURATION_S)
        read_blocks(cluster.boot_desktop(AGENT_COUNT - 1, image="image@1"), hot_indexes)
        hot_fingerprints = set(map(compute_fingerprint, hot_indexes))
        return RereadSummary([read for read in cluster.load_array_reads() if read.fingerprint in hot_fingerprints])


def run_check():
    control = run_scenario("control", False)
    assert_control(control.reread_count == 0, f"hot blocks without a restart: {control}")
    summary = run_scenario("trigger", True)
    assert_property(summary.reread_count == 0, f"hot blocks of version 1 after the publish: {summary}")
    return str(summary)
