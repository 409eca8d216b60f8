"""At a busy array, a desktop's read precedes prefetch, also if another image's prefetch has queued the same block.

The only node is down. A desktop of image b boots with a profile, and 2 s later a desktop of image a reads blocks that
the images share. In the control, no desktop of image b boots.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from common import BLOCK_SIZE, MIB, WORK_DIRECTORY, assert_control, assert_property
from history_cluster import RecordedCluster, compute_fingerprint, list_data_blocks, read_blocks

OPTIONS = ("--memory", "256MiB", "--no-preload")
MAX_LATENCY_S = 3


def measure_latency(name, boots_other_image):
    shared_blocks = [
        index for index in list_data_blocks(1, 400) if compute_fingerprint(index, 1) == compute_fingerprint(index, 5)
    ]
    random.Random(1).shuffle(shared_blocks)
    trace = WORK_DIRECTORY / "trace.csv"
    trace.write_text("issue_us,complete_us,op,offset,length\n" + "".join(
        f"{row * 1000},{row * 1000 + 1},read,{index * BLOCK_SIZE},{BLOCK_SIZE}\n"
        for row, index in enumerate([0, *shared_blocks])
    ))
    with RecordedCluster(name, 1, 1, 100, OPTIONS, OPTIONS) as cluster, ThreadPoolExecutor(1) as executor:
        cluster.publish_image(200 * MIB, 1, "a")
        cluster.publish_image(32 * MIB, 5, "b")
        cluster.run_command("image", "profile", "b", "--trace", trace)
        cluster.start_daemons()
        busy_client, client = (cluster.boot_desktop(0, desktop, "a") for desktop in ("busy", "measured"))
        read_blocks(client, [0])
        cluster.stop_daemon("node", 0)
        executor.submit(read_blocks, busy_client, random.Random(1).sample(list_data_blocks(600, 3200), 1400), 16)
        time.sleep(1)
        if boots_other_image:
            other_client = cluster.boot_desktop(0, "other", "b")
            read_blocks(other_client, [0, *shared_blocks[:5]], content_id=5)
        time.sleep(2)
        return max(read_blocks(client, shared_blocks[5:25]))


def run_check():
    control_s = measure_latency("control", False)
    assert_control(control_s < MAX_LATENCY_S, f"without the other image: {control_s=:.1f}")
    latency_s = measure_latency("trigger", True)
    message = f"the longest read had {latency_s=:.1f}; {control_s=:.1f}"
    assert_property(latency_s < MAX_LATENCY_S, message)
    return message
