"""A saturated link is no fault: each block crosses it once, and the array is read once per fingerprint.

The link has 20 Mbit/s. Four desktops each keep 32 reads in flight, or 2 in the control.
"""

import functools
from pathlib import Path

from common import BLOCK_SIZE, MIB, assert_control, assert_property, run_program
from history_cluster import (NO_PREFETCH_OPTIONS, RecordedCluster, RereadSummary, list_data_blocks, read_blocks,
                             run_concurrently)
from history_network import BridgedNetwork

IMAGE_SIZE = 32 * MIB
DESKTOP_COUNT = 4
REMOTE_HOST = 2
MAX_LINK_RATIO = 1.2


def get_sent_bytes(device):
    [line] = [line for line in Path("/proc/net/dev").read_text().splitlines() if line.split()[0] == f"{device}:"]
    return int(line.split()[9])


def run_storm(network, name, queue_depth):
    """Return whether each block was read and sent once, and a description."""
    with RecordedCluster(name, 3, 3, 15000, ["--no-preload"], NO_PREFETCH_OPTIONS, network) as cluster:
        cluster.run_command("host", "add", f"host{REMOTE_HOST}", "--site", "north")
        cluster.publish_image(IMAGE_SIZE)
        cluster.start_daemons()
        device = f"node{REMOTE_HOST}"
        run_program(*f"tc qdisc replace dev {device} root tbf rate 20mbit burst 70k latency 50ms".split())
        blocks = list_data_blocks(0, IMAGE_SIZE // BLOCK_SIZE)
        clients = [cluster.boot_desktop(REMOTE_HOST, f"desktop{index}") for index in range(DESKTOP_COUNT)]
        initial_bytes = get_sent_bytes(device)
        durations = run_concurrently(functools.partial(read_blocks, client, blocks[index::DESKTOP_COUNT], queue_depth)
                                     for index, client in enumerate(clients))
        link_ratio = (get_sent_bytes(device) - initial_bytes) / (len(blocks) * BLOCK_SIZE)
        summary = RereadSummary(cluster.load_array_reads())
        description = f"{queue_depth=}: {summary}; {link_ratio=:.2f} longest_read_s={max(map(max, durations)):.1f}"
        print(description)
        return summary.reread_count == 0 and link_ratio <= MAX_LINK_RATIO, description


def run_check():
    network = BridgedNetwork()
    assert_control(*run_storm(network, "control", 2))
    is_held, description = run_storm(network, "trigger", 32)
    assert_property(is_held, description)
    return description
