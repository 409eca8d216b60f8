"""Nodes preload in idle array time, also if the idle array has become slower for all of them.

The only node first reads with a latency under 1 ms. The array then takes a constant 60 ms more, whatever the load, and
a new image is published. In the control, the array has that latency from the node's start.
"""

from common import MIB, assert_control, assert_property, wait_until
from history_cluster import RecordedCluster, get_array_slot

READS_PER_SECOND = 100
DELAY_US = 60_000
IMAGE_SIZE = 32 * MIB  # It takes 11 s at that latency.
PRELOAD_TIMEOUT_S = 110


def run_scenario(name, initial_delay_us):
    """Return whether the second image was preloaded."""
    with RecordedCluster(name, 1, 0, READS_PER_SECOND) as cluster:
        def is_preloaded():
            return cluster.run_command("image", "warm", "--check", check=False).returncode == 0

        cluster.array.set_fields(get_array_slot("node", 0), delay_us=initial_delay_us)
        cluster.publish_image(4 * MIB, 1, "first")
        cluster.start_daemons()
        assert_control(wait_until(is_preloaded, PRELOAD_TIMEOUT_S, 1), "image=first was not preloaded")
        cluster.array.set_fields(get_array_slot("node", 0), delay_us=DELAY_US)
        cluster.publish_image(IMAGE_SIZE, 2, "second")
        return wait_until(is_preloaded, PRELOAD_TIMEOUT_S, 1)


def run_check():
    assert_control(run_scenario("control", DELAY_US), "with a constant latency, preloading is incomplete")
    assert_property(run_scenario("trigger", 0), f"preloading is incomplete after {PRELOAD_TIMEOUT_S} s")
    return "the second image was preloaded"
