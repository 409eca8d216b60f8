"""If every mount of the main site fails, a remote read waits for failing nodes for at most 6 s.

In the control, one of its two hosts has a working mount.
"""

import errno

from common import BLOCK_SIZE, MIB, assert_control, assert_property
from history_cluster import get_array_slot, list_data_blocks, read_blocks
from history_network import BridgedNetwork
from remote_site import MAIN_HOSTS, REMOTE_HOSTS, RemoteSiteCluster, list_daemons

IMAGE_SIZE = 2 * MIB
MAX_READ_DURATION_S = 6


def measure_longest_read_s(network, name, failed_hosts):
    with RemoteSiteCluster(name, network) as cluster:
        cluster.publish_image(IMAGE_SIZE)
        cluster.start_daemons()
        client = cluster.boot_desktop(REMOTE_HOSTS[0])
        for daemon in list_daemons(failed_hosts):
            cluster.array.set_fields(get_array_slot(*daemon), error_number=errno.EIO)
        return max(read_blocks(client, list_data_blocks(0, IMAGE_SIZE // BLOCK_SIZE)))


def run_check():
    network = BridgedNetwork()
    control_s = measure_longest_read_s(network, "control", MAIN_HOSTS[:1])
    assert_control(control_s <= MAX_READ_DURATION_S, f"{control_s=:.2f}")
    duration_s = measure_longest_read_s(network, "trigger", MAIN_HOSTS)
    description = f"{duration_s=:.2f} {control_s=:.2f}"
    assert_property(duration_s <= MAX_READ_DURATION_S, description)
    return description
