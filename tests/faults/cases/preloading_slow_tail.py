"""At an idle array, a node whose own path has become slower still preloads its share.

Node 0 first reads with a latency under 1 ms. Its path then takes a constant 60 ms more, whatever the load, and a new
image is published. In the control, the path has that latency from the node's start.
"""

import time

from common import MIB, assert_control, assert_property, wait_until
from history_cluster import RecordedCluster, get_array_slot

NODE_COUNT = 4
READS_PER_SECOND = 100 * NODE_COUNT
IMAGE_SIZE = 384 * MIB
PATH_DELAY_US = 60_000
# A node has about 1,470 blocks to load, which take 20 s at 75% of its share, and 32 s on the slow path.
PRELOAD_TIMEOUT_S = 75
RATE_INTERVAL_S = 10


def wait_until_preloaded(cluster):
    def is_preloaded():
        return cluster.run_command("image", "warm", "--check", check=False).returncode == 0

    return wait_until(is_preloaded, PRELOAD_TIMEOUT_S, 2)


def run_scenario(name, initial_delay_us):
    """Return (is_preloaded, description)."""
    with RecordedCluster(name, NODE_COUNT, 0, READS_PER_SECOND) as cluster:
        slot = get_array_slot("node", 0)
        cluster.array.set_fields(slot, delay_us=initial_delay_us)
        cluster.publish_image(4 * MIB, 1, "first")
        cluster.start_daemons()
        assert_control(wait_until_preloaded(cluster), "image=first was not preloaded")
        cluster.array.set_fields(slot, delay_us=PATH_DELAY_US)
        cluster.publish_image(IMAGE_SIZE, 2, "second")
        start_time = time.monotonic()
        is_preloaded = wait_until_preloaded(cluster)
        end_time = time.monotonic()
        reads = [read for read in cluster.load_array_reads() if read.fingerprint]
        read_counts = [sum(read.daemon == ("node", host) for read in reads) for host in range(NODE_COUNT)]
        final_rate = sum(read.start_time > end_time - RATE_INTERVAL_S for read in reads) / RATE_INTERVAL_S
        return is_preloaded, (
            f"after {end_time - start_time:.0f} s, the nodes have read {read_counts} blocks, and the array serves "
            f"{final_rate:.1f} of its {READS_PER_SECOND} reads per second"
        )


def run_check():
    is_preloaded, description = run_scenario("control", PATH_DELAY_US)
    assert_control(is_preloaded, f"with a constant latency, preloading is incomplete: {description}")
    is_preloaded, description = run_scenario("trigger", 0)
    assert_property(is_preloaded, f"preloading is incomplete: {description}")
    return description
