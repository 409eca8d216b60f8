"""A hung block of a superseded version does not stop `image warm` of the intact current version.

Every read of one block of version 1's data file hangs. Version 2 has the same block in its own file, which is
readable. The control has no hung block.
"""

import time

from common import BLOCK_SIZE, MIB, assert_control, assert_property, run_program
from history_cluster import BINARY, RecordedCluster, compute_fingerprint

HOST_COUNT = 3
BLOCK_INDEX = 7
WARM_TIMEOUT_S = 60


def run_scenario(name, has_hung_block):
    with RecordedCluster(name, HOST_COUNT, HOST_COUNT, 2000, ["--memory=256MiB"], ["--memory=64MiB"]) as cluster:
        cluster.publish_image(16 * MIB, 1)
        if has_hung_block:
            cluster.array.set_bad_block(next(cluster.repository.glob("*.raw")).name, BLOCK_INDEX * BLOCK_SIZE, 0)
        cluster.start_daemons()
        time.sleep(6)
        cluster.publish_image(16 * MIB, 2)
        cluster.run_command("image", "remove", "image@1")
        exit_code = run_program("timeout", WARM_TIMEOUT_S, BINARY, "image", "warm", "image@2", "--repository",
                                cluster.repository, "--key-file", cluster.key_file, check=False).returncode
        return exit_code == 0, f"`image warm image@2` has {exit_code=} (124 is a timeout of {WARM_TIMEOUT_S} s)"


def run_check():
    assert_control(compute_fingerprint(BLOCK_INDEX, 1) == compute_fingerprint(BLOCK_INDEX, 2), "the block differs")
    assert_control(*run_scenario("control", False))
    is_warm, message = run_scenario("trigger", True)
    assert_property(is_warm, message)
    return message
