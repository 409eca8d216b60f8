"""While a remote site's link is cut, the main site does not notice, and the remote site serves what it has.

There, a desktop that names its version boots, and one that needs the current version or a missing block waits.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from common import BLOCK_SIZE, MIB, assert_property
from history_cluster import list_data_blocks, read_blocks
from nbd_client import Client
from remote_site import RemoteSiteCluster

IMAGE_SIZE = 16 * MIB
CUT_DURATION_S = 6
# Until a lease from before the cut has expired, it proves the current version.
LEASE_DURATION_S = 1
# Less than the shortest timeout for a silent daemon.
MAX_UNDISTURBED_DURATION_S = 0.6
MAX_RECOVERY_DURATION_S = 6


def boot_after_lease(socket_path, blocks):
    time.sleep(LEASE_DURATION_S)
    return read_blocks(Client(socket_path, 100), blocks)


def run_check():
    with ThreadPoolExecutor() as executor, RemoteSiteCluster("sites") as cluster:
        cluster.publish_image(IMAGE_SIZE)
        cluster.start_daemons()
        blocks = list_data_blocks(0, IMAGE_SIZE // BLOCK_SIZE)
        cached_blocks, missing_blocks = blocks[:100], blocks[100:]
        remote_client = cluster.boot_desktop(2)
        read_blocks(remote_client, cached_blocks)
        sockets = [cluster.create_desktop(0, "main"), cluster.create_desktop(3, "current"),
                   cluster.create_desktop(4, "named", "image@1")]
        main_socket, current_socket, named_socket = sockets

        cluster.set_link_cut(True)
        cut_end_time = time.monotonic() + LEASE_DURATION_S + CUT_DURATION_S
        waiting_tasks = [executor.submit(read_blocks, remote_client, missing_blocks, 8),
                         executor.submit(boot_after_lease, current_socket, cached_blocks)]
        start_time = time.monotonic()
        main_client = Client(main_socket, 100)
        main_duration_s = max(time.monotonic() - start_time, *read_blocks(main_client, blocks))
        remote_duration_s = max(read_blocks(Client(named_socket, CUT_DURATION_S), cached_blocks))
        time.sleep(max(0, cut_end_time - time.monotonic()))
        assert_property(not any(task.done() for task in waiting_tasks), "a request ended while the link was cut")

        cluster.set_link_cut(False)
        start_time = time.monotonic()
        for task in waiting_tasks:
            task.result()
        recovery_duration_s = time.monotonic() - start_time

        remote_reads = [read.fingerprint for read in cluster.list_block_reads() if read.daemon[1] >= 2]
        description = f"{main_duration_s=:.2f} {remote_duration_s=:.2f} {recovery_duration_s=:.2f} {len(remote_reads)=}"
        assert_property(max(main_duration_s, remote_duration_s) < MAX_UNDISTURBED_DURATION_S, description)
        assert_property(recovery_duration_s < MAX_RECOVERY_DURATION_S, description)
        assert_property(len(remote_reads) == len(set(remote_reads)), f"the site read a block twice; {description}")
        return description
