"""A hung --no-copy source holds up no other image, which `image warm` loads.

The source of 'external' was moved to another share, and published again from there. That share hangs while a desktop
reads blocks that the image 'copied' has too. In the control, the source was never moved.
"""

import time

from cluster import BINARY, KEY_FILE, REPOSITORY, Cluster
from common import WORK_DIRECTORY, assert_control, assert_property, run_program
from fault_file_system import FS_READ, FaultFileSystem
from nbd_client import Client
from readpath_support import publish_random_image, send_block_reads

BLOCK_COUNT = 64
PENDING_READ_COUNT = 8
STALL_DURATION_S = 4
TIMEOUT_S = 20


def warm_during_hang(cluster, share, seed, is_moved):
    """Return the exit code of `image warm`, which is 124 after TIMEOUT_S."""
    external_image, copied_image = f"external-{seed}", f"copied-{seed}"
    old_source, source = WORK_DIRECTORY / f"{seed}.raw", share.get_directory() / f"{seed}.raw"
    if is_moved:
        publish_random_image(cluster, external_image, BLOCK_COUNT, "--no-copy", seed=seed, source=old_source)
    publish_random_image(cluster, external_image, BLOCK_COUNT, "--no-copy", seed=seed, source=source)
    old_source.unlink(missing_ok=True)
    publish_random_image(cluster, copied_image, BLOCK_COUNT // 2, seed=seed)
    client = Client(cluster.create_desktop(0, seed, external_image))
    with share.inject_fault(hang_mask=FS_READ):
        send_block_reads(client, range(PENDING_READ_COUNT))
        time.sleep(STALL_DURATION_S)
        command = (BINARY, "image", "warm", copied_image, "--repository", REPOSITORY, "--key-file", KEY_FILE)
        return run_program("timeout", TIMEOUT_S, *command, check=False).returncode


def run_check():
    cluster = Cluster(3, has_prefetch=False)
    share = FaultFileSystem("share")
    cluster.start_daemons()
    exit_code = warm_during_hang(cluster, share, "control", is_moved=False)
    assert_control(exit_code == 0, f"with one source: {exit_code=}")
    exit_code = warm_during_hang(cluster, share, "trigger", is_moved=True)
    message = f"`image warm` of the intact image, with a timeout of {TIMEOUT_S} s: {exit_code=}"
    assert_property(exit_code == 0, message)
    return message
