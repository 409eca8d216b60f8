"""One host's slow link delays a boot on another host by at most 6 s.

Node 0's link is degraded to 1.5 Mbit/s while three other hosts each have a desktop that reads and three that boot.
In the control, that link is cut.
"""

import time
from functools import partial

from common import BLOCK_SIZE, MIB, assert_control, assert_property
from history_cluster import RecordedCluster, list_data_blocks, read_blocks, run_concurrently
from history_network import BridgedNetwork
from nbd_client import Client

HOST_COUNT = 4
IMAGE_SIZE = 64 * MIB
SLOW_NODE = ("node", 0)
MAX_OPEN_DURATION_S = 6


def measure_open_duration(name, network, is_link_cut):
    options = ["--no-preload", "--no-readahead", "--no-boot-profiles"]
    with RecordedCluster(name, HOST_COUNT, HOST_COUNT, agent_options=options, network=network) as cluster:
        cluster.publish_image(IMAGE_SIZE)
        cluster.start_daemons()
        cluster.run_command("image", "warm")
        readers = [cluster.boot_desktop(host, "reader") for host in range(1, 4)]
        for reader in readers:
            read_blocks(reader, [0])
        paths = [cluster.create_desktop(1 + index % 3, f"booting{index}") for index in range(9)]
        other_daemons = [daemon for daemon in cluster.processes if daemon != SLOW_NODE]
        if is_link_cut:
            network.drop_packets("cut", [SLOW_NODE], other_daemons)
        else:
            network.limit_egress_rate(SLOW_NODE, "1500kbit")
        blocks = list_data_blocks(1, IMAGE_SIZE // BLOCK_SIZE)[:120 * HOST_COUNT]

        def measure_boot(index):
            time.sleep(3 + 1.5 * index)
            start_time = time.monotonic()
            Client(paths[index])
            return time.monotonic() - start_time

        results = run_concurrently([*(partial(measure_boot, index) for index in range(len(paths))),
                                    *(partial(read_blocks, reader, blocks, 64) for reader in readers)])
        duration_s = max(results[:len(paths)])
        if is_link_cut:
            network.restore_packets("cut", other_daemons)
        else:
            network.restore_egress_rate(SLOW_NODE)
        return duration_s


def run_check():
    network = BridgedNetwork()
    control_s = measure_open_duration("control", network, True)
    assert_control(control_s < MAX_OPEN_DURATION_S, f"with a cut link: {control_s=:.1f}")
    duration_s = measure_open_duration("trigger", network, False)
    description = f"the NBD open of a boot took {duration_s:.1f} s; {control_s=:.1f}"
    assert_property(duration_s < MAX_OPEN_DURATION_S, description)
    return description
