"""In a cluster of fewer than seven hosts, a boot waits up to 5 s for another host's failing mount.

Each read through one host's mount takes 4 s. Desktops of a healthy host are opened one second apart, while desktops
of that healthy host read uncached blocks. The control hangs the same mount completely.
"""

import threading
import time
from functools import partial

from common import assert_control, assert_property
from history_cluster import NO_PREFETCH_OPTIONS, RecordedCluster, get_array_slot, run_concurrently
from nbd_client import Client
from readpath_support import publish_random_image, read_blocks

HOST_COUNT = 4
SLOW_HOST = 1
BLOCK_COUNT = 1500
DESKTOP_COUNT = 12
MAX_OPEN_DURATION_S = 7


def read_image(client, stop_event):
    for block_index in range(BLOCK_COUNT):
        if stop_event.wait(0.02):
            return
        read_blocks(client, "image", [block_index], 0.02)


def measure_open_duration(path, delay_s):
    time.sleep(delay_s)
    start_time = time.monotonic()
    Client(path, 100).close()
    return round(time.monotonic() - start_time, 1)


def measure_open_durations(name, **fields):
    with RecordedCluster(name, HOST_COUNT, HOST_COUNT, 3000, ["--no-preload"], NO_PREFETCH_OPTIONS) as cluster:
        publish_random_image(cluster, "image", BLOCK_COUNT)
        cluster.start_daemons()
        stop_event = threading.Event()
        reader = threading.Thread(target=read_image, args=(cluster.boot_desktop(0, "running"), stop_event))
        paths = [cluster.create_desktop(0, f"desktop{index}") for index in range(DESKTOP_COUNT)]
        for role in ("node", "agent"):
            cluster.array.set_fields(get_array_slot(role, SLOW_HOST), **fields)
        reader.start()
        durations = run_concurrently(partial(measure_open_duration, path, index) for index, path in enumerate(paths))
        stop_event.set()
        reader.join()
        return durations


def run_check():
    control_durations = measure_open_durations("hung", is_hung=1)
    durations = measure_open_durations("slow", delay_us=4_000_000)
    summary = f"open durations in seconds: hung mount {control_durations}, slow mount {durations}"
    assert_control(control_durations[-1] < MAX_OPEN_DURATION_S, summary)
    assert_property(max(durations) < MAX_OPEN_DURATION_S, summary)
    return summary
