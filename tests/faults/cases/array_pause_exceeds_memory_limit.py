"""An agent's RSS stays within --memory + 5% + 64 MiB when its desktops' reads complete after an array pause."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from common import BLOCK_SIZE, assert_control, assert_property
from fault_file_system import FS_READ
from nbd_client import READ, Client
from sectors import get_image_bytes

DESKTOP_COUNT = 80
QUEUE_DEPTH = 64
READ_LENGTH = 4096
PAUSE_DURATION_S = 3
REGION_SIZE = DESKTOP_COUNT * QUEUE_DEPTH * BLOCK_SIZE


def send_reads(clients, region_offset):
    for index in range(DESKTOP_COUNT * QUEUE_DEPTH):
        clients[index % DESKTOP_COUNT].send_request(READ, region_offset + index * BLOCK_SIZE, READ_LENGTH)


def verify_replies(client):
    while client.pending:
        reply = client.receive_reply()
        assert_property(not reply.error and reply.data == get_image_bytes(reply.offset, READ_LENGTH),
                        f"wrong reply: offset={reply.offset} error={reply.error}")


def run_check():
    cluster = Cluster(1, has_fuse_array=True, has_prefetch=False)
    cluster.publish_image(2 * REGION_SIZE)
    cluster.start_daemons()
    clients = [Client(cluster.create_desktop(0, f"desktop{index}")) for index in range(DESKTOP_COUNT)]
    limit_mib = cluster.get_rss_limit_mib("agent")
    with ThreadPoolExecutor(DESKTOP_COUNT) as executor:
        send_reads(clients, 0)
        list(executor.map(verify_replies, clients))
        control_mib = cluster.get_peak_rss_mib("agent", 0)
        assert_control(control_mib <= limit_mib, f"without a pause: peak_rss_mib={control_mib}")
        for offset in range(REGION_SIZE, 2 * REGION_SIZE, 512 * BLOCK_SIZE):  # Loads the map pages.
            clients[0].read_bytes(offset, READ_LENGTH)
        with cluster.array.inject_fault(hang_mask=FS_READ):
            send_reads(clients, REGION_SIZE)
            time.sleep(PAUSE_DURATION_S)
        list(executor.map(verify_replies, clients))
    peak_mib = cluster.get_peak_rss_mib("agent", 0)
    message = f"peak_rss_mib={peak_mib} limit_mib={limit_mib} without_pause_mib={control_mib}"
    assert_property(peak_mib <= limit_mib, message)
    return message
