"""A short pause of the whole array causes no failover, also during `image warm`.

The array answers no read for some seconds while `image warm` runs, and no node has a fault. The command must succeed,
each block must be read once, and desktops must then need no array read. The control has no pause.
"""

import threading
import time

from common import BLOCK_SIZE, MIB, assert_control, assert_property
from history_cluster import RecordedCluster, RereadSummary, read_blocks

HOST_COUNT = 4
IMAGE_SIZE = 96 * MIB
READS_PER_SECOND = 400
PAUSE_DURATION_S = 8


def pause_array(cluster, duration_s):
    time.sleep(1)
    cluster.array.set_fields(is_hung=int(duration_s > 0))
    time.sleep(duration_s)
    cluster.array.set_fields(is_hung=0)


def run_scenario(name, pause_duration_s):
    options = (["--memory=256MiB", "--no-preload"], ["--memory=64MiB"])
    with RecordedCluster(name, HOST_COUNT, HOST_COUNT, READS_PER_SECOND, *options) as cluster:
        cluster.publish_image(IMAGE_SIZE)
        cluster.start_daemons()
        pause_thread = threading.Thread(target=pause_array, args=(cluster, pause_duration_s))
        pause_thread.start()
        result = cluster.run_command("image", "warm", "image", check=False)
        pause_thread.join()
        check_exit_code = cluster.run_command("image", "warm", "image", "--check", check=False).returncode
        read_blocks(cluster.boot_desktop(0), range(IMAGE_SIZE // BLOCK_SIZE), 8)
        summary = RereadSummary(cluster.load_array_reads())
        message = f"`image warm` exit_code={result.returncode}, then {check_exit_code=}; {summary}; "
        message += result.stderr[-300:]
        return result.returncode == check_exit_code == summary.reread_count == 0, message


def run_check():
    assert_control(*run_scenario("control", 0))
    is_correct, message = run_scenario("trigger", PAUSE_DURATION_S)
    assert_property(is_correct, message)
    return message
