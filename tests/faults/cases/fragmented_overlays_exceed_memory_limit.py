"""An agent's RSS stays within --memory + 5% + 64 MiB, also if its clients fragment their overlays."""

import struct

from common import assert_control, assert_property
from nbd_client import REQUEST_MAGIC, TRIM, Client
from overlay_desktops import start_cluster

DESKTOP_COUNT = 8
EXTENT_COUNT = 500_000
BATCH_SIZE = 100
REPLY_LENGTH = 16


def fragment_overlay(path):
    client = Client(path, is_structured=False)
    for first_index in range(0, EXTENT_COUNT, BATCH_SIZE):
        indexes = range(first_index, first_index + BATCH_SIZE)
        client.socket.sendall(
            b"".join(struct.pack(">IHHQQI", REQUEST_MAGIC, 0, TRIM, index, 2 * index, 1) for index in indexes))
        client.receive_bytes(BATCH_SIZE * REPLY_LENGTH)
    client.close()


def run_check():
    cluster = start_cluster()
    paths = [cluster.create_desktop(0, f"desktop{index}") for index in range(DESKTOP_COUNT)]
    limit_mib = cluster.get_rss_limit_mib("agent")
    assert_control(cluster.get_peak_rss_mib("agent", 0) <= limit_mib, "the limit is exceeded without extents")
    for desktop_count, path in enumerate(paths, 1):
        fragment_overlay(path)
        peak_mib = cluster.get_peak_rss_mib("agent", 0)
        summary = f"{peak_mib=} {limit_mib=} extent_count={desktop_count * EXTENT_COUNT}"
        assert_property(peak_mib <= limit_mib, summary)
    return summary
