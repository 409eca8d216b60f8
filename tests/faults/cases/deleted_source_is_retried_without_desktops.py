"""Reads of a deleted --no-copy source end, and leave no load on the array once their desktops are deleted.

Desktops read a version whose source was deleted, disconnect, and are deleted. In the control, the source is
overwritten instead, which is damage, and is retried for --read-retry-timeout.
"""

import time

from cluster import Cluster
from common import WORK_DIRECTORY, assert_control, assert_property, wait_until
from nbd_client import Client
from readpath_support import publish_random_image, send_block_reads, sum_metric, write_random_image

HOST_COUNT = 3
READS_PER_DESKTOP = 32
BLOCK_COUNT = HOST_COUNT * READS_PER_DESKTOP
MEASUREMENT_DURATION_S = 3
TIMEOUT_S = 30


def measure_attempt_rate(cluster):
    names = ("bootcache_array_read_errors_total", "bootcache_array_reads_total")
    initial_count = sum(sum_metric(cluster, name) for name in names)
    time.sleep(MEASUREMENT_DURATION_S)
    return (sum(sum_metric(cluster, name) for name in names) - initial_count) / MEASUREMENT_DURATION_S


def measure_remaining_rate(cluster, image, damage_source):
    source = WORK_DIRECTORY / f"{image}.raw"
    publish_random_image(cluster, image, BLOCK_COUNT, "--no-copy", source=source)
    clients = [Client(cluster.create_desktop(host, image, image)) for host in range(HOST_COUNT)]
    damage_source(source)
    for host, client in enumerate(clients):
        send_block_reads(client, range(host, BLOCK_COUNT, HOST_COUNT))
    assert_control(measure_attempt_rate(cluster) > 0, f"no attempt to read {image=}")
    for host, client in enumerate(clients):
        client.close()
        cluster.run_desktop_command(host, "delete", image, "--force")
    is_idle = wait_until(lambda: measure_attempt_rate(cluster) == 0, TIMEOUT_S)
    return 0 if is_idle else measure_attempt_rate(cluster)


def run_check():
    cluster = Cluster(HOST_COUNT, has_prefetch=False)
    cluster.options["agent"] += ["--read-retry-timeout", "3s"]
    cluster.start_daemons()
    control_rate = measure_remaining_rate(cluster, "changed", lambda path: write_random_image(path, "x", BLOCK_COUNT))
    assert_control(control_rate == 0, f"with a changed source: {control_rate=:.0f}")
    rate = measure_remaining_rate(cluster, "deleted", lambda path: path.unlink())
    message = f"{rate:.0f} attempts per second, {TIMEOUT_S} s after the desktops of {BLOCK_COUNT} reads were deleted"
    assert_property(rate == 0, message)
    return message
