"""`image warm` succeeds as soon as the cause of an earlier failure is repaired."""

import os

from cluster import Cluster
from common import BLOCK_SIZE, assert_control, assert_property
from warm_counts_damaged_boot_set import publish_profiled_image


def run_check():
    cluster = Cluster(1)
    version = publish_profiled_image(cluster)
    cluster.start_daemons()
    with open(version["data_path"], "r+b") as data_file:
        first_block = os.pread(data_file.fileno(), BLOCK_SIZE, 0)
        os.pwrite(data_file.fileno(), bytes(BLOCK_SIZE), 0)
        assert_control(cluster.run_command("image", "warm", check=False).returncode == 1, "a damaged image was loaded")
        os.pwrite(data_file.fileno(), first_block, 0)
    result = cluster.run_command("image", "warm", check=False)
    assert_property(result.returncode == 0, f"after the repair: {result.stderr}")
    return "the first warm-up after the repair succeeded"
