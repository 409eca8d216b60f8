"""A boot on one host lets every other host prefetch that boot's blocks."""

import random

import pytest

from local_cluster import BLOCK_SIZE, connect_nbd, make_image_bytes
from processes import wait_until

BOOT_BLOCKS = random.Random(1).sample(range(0, 256, 2), 48)


def test_pilot_boot_serves_another_host_after_a_restart_and_the_loss_of_a_node(cluster):
    cluster.start_hosts(2, agent_options=["--no-readahead"])
    cluster.publish_image("lab", random.Random(2).randbytes(256 * BLOCK_SIZE))
    with connect_nbd(cluster.create_desktop("pilot", "lab")) as disk:
        for block_index in BOOT_BLOCKS:
            disk.pread(BLOCK_SIZE, block_index * BLOCK_SIZE)
    agent = cluster.agents[1]
    wait_until((agent.storage_directory / "profiles").exists, "the other host's profile")
    for daemon in cluster.agents + cluster.nodes:
        daemon.kill()
    cluster.nodes[0].start()
    agent.start()

    arguments = ["image", "profile", "lab", "--learned"]
    with connect_nbd(cluster.create_desktop("desktop", "lab", agent=agent)) as disk:
        for block_index in BOOT_BLOCKS[:8]:
            disk.pread(BLOCK_SIZE, block_index * BLOCK_SIZE)
        wait_until(lambda: agent.get_metric("bootcache_agent_prefetches_total"), "a prefetch")
        wait_until(
            lambda: "48 blocks" in cluster.run_command(*arguments, expected_code=None).stdout,
            "the restored profile",
        )


@pytest.mark.parametrize("header", ["start,end,op,offset,length", "time,latency,type,sector,size"])
def test_trace_with_a_wrong_header_is_refused_with_the_expected_one(cluster, header):
    cluster.publish_image("base", make_image_bytes())
    path = cluster.directory / "trace.csv"
    path.write_text(f"{header}\n1,2,read,0,512\n")
    result = cluster.run_command("image", "profile", "base", "--trace", path, expected_code=2)
    assert "line 1: expected 'issue_us,complete_us,op,offset,length'" in result.stderr
