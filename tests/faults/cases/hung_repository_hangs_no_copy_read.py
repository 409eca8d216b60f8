"""During an outage of the repository, a read takes its block from a --no-copy source that still answers.

The only node is down. A desktop of a copied image waits for a block that the --no-copy image has too.
The control reads another block of the --no-copy image.
"""

import time

from common import BLOCK_SIZE, MIB, SECTOR_SIZE, assert_control, assert_property
from history_cluster import NO_PREFETCH_OPTIONS, RecordedCluster, compute_fingerprint, list_data_blocks, read_blocks
from nbd_client import READ

TIMEOUT_S = 20


def run_check():
    blocks = [index for index in list_data_blocks(1, 99) if compute_fingerprint(index) == compute_fingerprint(index, 5)]
    with RecordedCluster("cluster", 1, 1, node_options=["--no-preload"], agent_options=NO_PREFETCH_OPTIONS) as cluster:
        cluster.publish_image(8 * MIB, 1, "copied")
        cluster.publish_image(8 * MIB, 5, "external", ["--no-copy"])
        cluster.start_daemons()
        copied_client, client = (cluster.boot_desktop(0, image, image) for image in ("copied", "external"))
        cluster.stop_daemon("node", 0)
        read_blocks(copied_client, [blocks[2]])
        read_blocks(client, [blocks[3]])
        cluster.array.set_fields(is_hung=1)
        copied_client.send_request(READ, blocks[0] * BLOCK_SIZE, SECTOR_SIZE)
        time.sleep(2)
        for block_index, assert_condition in ((blocks[1], assert_control), (blocks[0], assert_property)):
            client.send_request(READ, block_index * BLOCK_SIZE, SECTOR_SIZE)
            replies = client.receive_replies(TIMEOUT_S)
            assert_condition(replies and not replies[0].error, f"no data for {block_index=} within {TIMEOUT_S} s")
    return "both reads were answered"
