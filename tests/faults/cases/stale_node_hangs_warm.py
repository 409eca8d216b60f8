"""`image warm` leaves out a node whose mount is stale, and does not wait for it without limit.

A desktop of the previous version keeps reading 20 uncached blocks per second. The control warms an image that the stale
mount has.
"""

import shutil
import threading
import time

from cluster import BINARY, KEY_FILE, REPOSITORY, Cluster
from common import WORK_DIRECTORY, assert_control, assert_property, run_program
from nbd_client import Client
from readpath_support import publish_random_image
from stale_node_delays_every_miss import HOST_COUNT, OLD_BLOCK_COUNT, STALE_HOST, read_previous_version

WARM_TIMEOUT_S = 60


def warm_image(image):
    return run_program("timeout", WARM_TIMEOUT_S, BINARY, "image", "warm", image, "--repository", REPOSITORY,
                       "--key-file", KEY_FILE, check=False).returncode


def run_check():
    cluster = Cluster(HOST_COUNT, node_memory_mib=256, has_prefetch=False)
    publish_random_image(cluster, "control", 256)
    publish_random_image(cluster, "image", OLD_BLOCK_COUNT, seed="old")
    replica = shutil.copytree(REPOSITORY, WORK_DIRECTORY / "replica")
    for role in ("node", "agent"):
        cluster.repositories[role, STALE_HOST] = replica
    cluster.start_daemons()
    old_client = Client(cluster.create_desktop(1, "old"))
    threading.Thread(target=read_previous_version, args=(old_client,), daemon=True).start()
    assert_control(warm_image("control") == 0, "`image warm control` failed")
    publish_random_image(cluster, "image", 256, seed="new")
    start_time = time.monotonic()
    exit_code = warm_image("image")
    message = f"`image warm image` has {exit_code=} after {time.monotonic() - start_time:.0f} s (124 is a timeout)"
    assert_property(exit_code == 0, message)
    return message
