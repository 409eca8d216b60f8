"""Desktops that wait for a missing --no-copy source do not stall another image's reads or `image warm`.

The source is deleted while 10 desktops have reads pending. Each node has the share of the array's rating that
docs/sizing.md assumes. The control is the same measurement before the deletion.
"""

import time

from common import WORK_DIRECTORY, assert_control, assert_property, run_program
from history_cluster import BINARY, NO_PREFETCH_OPTIONS, RecordedCluster
from readpath_support import publish_random_image, read_blocks, send_block_reads

HOST_COUNT = 4
READS_PER_SECOND = 100 * HOST_COUNT
DESKTOP_COUNT = 10
QUEUE_DEPTH = 32
BLOCK_COUNT = 256
WARM_TIMEOUT_S = 60


def measure_other_images(cluster, name):
    publish_random_image(cluster, f"{name}-read", BLOCK_COUNT)
    client = cluster.boot_desktop(0, name, f"{name}-read")
    start_time = time.monotonic()
    reply_count = 0
    while reply_count < BLOCK_COUNT and time.monotonic() - start_time < 20:
        reply_count += read_blocks(client, f"{name}-read", [reply_count], 20)
    read_duration_s = time.monotonic() - start_time
    publish_random_image(cluster, name, BLOCK_COUNT)
    start_time = time.monotonic()
    exit_code = run_program("timeout", WARM_TIMEOUT_S, BINARY, "image", "warm", name, "--repository",
                            cluster.repository, "--key-file", cluster.key_file, check=False).returncode
    message = (f"{reply_count} sequential reads took {read_duration_s:.1f} s; `image warm` has {exit_code=} after "
               f"{time.monotonic() - start_time:.0f} s (124 is a timeout)")
    return exit_code == 0 and reply_count == BLOCK_COUNT, message


def run_check():
    options = (["--memory=256MiB"], ["--memory=128MiB", *NO_PREFETCH_OPTIONS])
    with RecordedCluster("cluster", HOST_COUNT, HOST_COUNT, READS_PER_SECOND, *options) as cluster:
        cluster.start_daemons()
        is_prompt, control_message = measure_other_images(cluster, "control")
        assert_control(is_prompt, control_message)
        source = WORK_DIRECTORY / "share" / "snapshot"
        publish_random_image(cluster, "external", DESKTOP_COUNT * QUEUE_DEPTH, "--no-copy", source=source)
        source.unlink()
        clients = [cluster.boot_desktop(i % HOST_COUNT, f"external{i}", "external") for i in range(DESKTOP_COUNT)]
        for index, client in enumerate(clients):
            send_block_reads(client, range(index * QUEUE_DEPTH, (index + 1) * QUEUE_DEPTH))
        time.sleep(10)
        is_prompt, message = measure_other_images(cluster, "trigger")
    assert_property(is_prompt, f"{message}; control: {control_message}")
    return message
