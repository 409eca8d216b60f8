"""While the array hangs, a remote desktop's read of a block that the main site has cached does not wait for other reads.

In the control, no other read is pending.
"""

import contextlib
import time

from common import BLOCK_SIZE, MIB, assert_control, assert_property
from history_cluster import list_data_blocks, read_blocks
from nbd_client import READ
from remote_site import RemoteSiteCluster

IMAGE_SIZE = 128 * MIB
MAX_READ_DURATION_S = 1
TIMEOUT_S = 10


def measure_read_s(client, blocks):
    with contextlib.suppress(TimeoutError):
        return max(read_blocks(client, blocks))
    return TIMEOUT_S


def run_check():
    with RemoteSiteCluster("sites") as cluster:
        cluster.publish_image(IMAGE_SIZE)
        cluster.start_daemons()
        blocks = list_data_blocks(0, IMAGE_SIZE // BLOCK_SIZE)
        read_blocks(cluster.boot_desktop(0), blocks[:40])
        client = cluster.boot_desktop(2, timeout_s=TIMEOUT_S)
        waiting_clients = [cluster.boot_desktop(3, f"desktop{index}") for index in range(40)]
        for reader in (client, waiting_clients[0]):
            read_blocks(reader, [blocks[0], blocks[-1]])
        cluster.array.set_fields(is_hung=1)
        control_s = measure_read_s(client, blocks[1:20])
        assert_control(control_s < MAX_READ_DURATION_S, f"{control_s=:.2f}")
        for index, block in enumerate(blocks[40:40 + 32 * len(waiting_clients)]):
            waiting_clients[index % len(waiting_clients)].send_request(READ, block * BLOCK_SIZE, 512)
        time.sleep(0.5)
        duration_s = measure_read_s(client, blocks[20:40])
        cluster.array.set_fields(is_hung=0)
        assert_property(duration_s < MAX_READ_DURATION_S, f"{duration_s=:.2f} {control_s=:.2f}")
        return f"{duration_s=:.2f}"
