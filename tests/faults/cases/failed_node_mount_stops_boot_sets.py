"""Agents load a new version's boot set although one node cannot read the array.

One of three nodes gets EIO from its mount, and no desktop runs. That node owns data blocks of the new version, but
none of its map blocks, which depends on the seed. The control is a publish before the fault.
"""

import os
import random

from cluster import Cluster, get_array_slot
from common import WORK_DIRECTORY, assert_control, assert_property, wait_until
from fault_file_system import FS_ALL
from nbd_client import Client
from readpath_support import publish_random_image, read_blocks

HOSTS = range(3)
FAILING_HOST = 2
BLOCK_COUNT = 600
BOOT_BLOCK_COUNT = 400
TIMEOUT_S = 40


def list_loaded_hosts(version):
    event = f"boot_set_loaded version=image@{version}"
    return [host for host in HOSTS if event in (WORK_DIRECTORY / f"agent{host}.log").read_text()]


def wait_for_boot_sets(version):
    return wait_until(lambda: list_loaded_hosts(version) == list(HOSTS), TIMEOUT_S)


def run_check():
    os.environ["BOOTCACHE_PRELOAD"] = "true"
    cluster = Cluster(len(HOSTS), has_fuse_array=True)
    publish_random_image(cluster, "image", BLOCK_COUNT, seed="first")
    cluster.start_daemons()
    client = Client(cluster.create_desktop(0, "pilot"))
    for block_index in random.Random(1).sample(range(BLOCK_COUNT), BOOT_BLOCK_COUNT):
        read_blocks(client, "first", [block_index], 10)
    client.close()
    assert_control(wait_until(lambda: list_loaded_hosts(1), 2 * TIMEOUT_S), "the boot produced no boot set")

    publish_random_image(cluster, "image", BLOCK_COUNT, seed="second")
    assert_control(wait_for_boot_sets(2), f"without the fault: loaded_hosts={list_loaded_hosts(2)}")
    cluster.run_command("image", "warm")

    cluster.array.set_fault(get_array_slot("node", FAILING_HOST), error_mask=FS_ALL)
    publish_random_image(cluster, "image", BLOCK_COUNT, seed="b")
    is_loaded = wait_for_boot_sets(3)
    message = f"within {TIMEOUT_S} s of the publish: loaded_hosts={list_loaded_hosts(3)}"
    assert_property(is_loaded, message)
    return message
