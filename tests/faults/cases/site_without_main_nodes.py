"""If the main site's nodes fail, a remote site boots the current version, and its owners read each block once.

One main node is killed and the other is paused, before three remote hosts read the same blocks.
"""

import functools
import signal

from common import BLOCK_SIZE, MIB, assert_property
from history_cluster import list_data_blocks, read_blocks, run_concurrently
from remote_site import REMOTE_HOSTS, RemoteSiteCluster

IMAGE_SIZE = 16 * MIB
MAX_READ_DURATION_S = 6


def run_check():
    with RemoteSiteCluster("sites") as cluster:
        cluster.publish_image(IMAGE_SIZE)
        cluster.start_daemons()
        cluster.stop_daemon("node", 0)
        cluster.processes["node", 1].send_signal(signal.SIGSTOP)
        blocks = list_data_blocks(0, IMAGE_SIZE // BLOCK_SIZE)
        durations = run_concurrently(
            [functools.partial(read_blocks, cluster.boot_desktop(host), blocks) for host in REMOTE_HOSTS])
        duration_s = max(map(max, durations))
        reads = cluster.list_block_reads()
        distinct_count = len({read.fingerprint for read in reads})
        roles = {read.daemon[0] for read in reads}
        description = f"{len(reads)} array reads of {distinct_count} blocks by {roles=}; {duration_s=:.2f}"
        assert_property(len(reads) == distinct_count and roles == {"node"}, description)
        assert_property(duration_s < MAX_READ_DURATION_S, description)
        return description
