"""`image warm --check` notices a boot set that was damaged on an agent's disk, and `image warm` repairs it."""

import os

from cluster import Cluster
from common import BLOCK_SIZE, MIB, WORK_DIRECTORY, assert_control, assert_property
from readpath_support import publish_random_image

BLOCK_COUNT = 512  # Four times the agent's memory, so the last blocks are only on its disk.


def publish_profiled_image(cluster):
    """Publish an image whose boot set has every block, and return the JSON result."""
    version = publish_random_image(cluster, "image", BLOCK_COUNT)
    trace = WORK_DIRECTORY / "trace.csv"
    trace.write_text(f"issue_us,complete_us,op,offset,length\n0,1,read,0,{BLOCK_COUNT * BLOCK_SIZE}\n")
    cluster.run_command("image", "profile", "image", "--trace", trace)
    return version


def run_check():
    cluster = Cluster(1, agent_memory_mib=8)
    publish_profiled_image(cluster)
    cluster.start_daemons()

    def run_warm(*options):
        return cluster.run_command("image", "warm", *options, check=False).returncode

    assert_control([run_warm(), run_warm("--check")] == [0, 0], "the intact boot set is not loaded")
    with min((WORK_DIRECTORY / "agent0").rglob("*.segment")).open("r+b") as segment:
        os.pwrite(segment.fileno(), bytes(MIB), 24 * MIB)
    exit_codes = [run_warm("--check"), run_warm(), run_warm("--check")]
    summary = f"a check, a warm-up and another check had {exit_codes=}"
    assert_property(exit_codes == [1, 0, 0], summary)
    return summary
