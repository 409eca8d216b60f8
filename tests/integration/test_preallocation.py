"""When the daemons take their cache memory."""

import re
from pathlib import Path

import pytest

from local_cluster import BLOCK_SIZE, KIB, MIB, make_image_bytes
from processes import wait_until

pytestmark = pytest.mark.release_only

MEMORY_BYTES = 128 * MIB


def get_resident_bytes(daemon):
    status = Path(f"/proc/{daemon.pid}/status").read_text()
    return int(re.search(r"VmRSS:\s+(\d+) kB", status)[1]) * KIB


def test_publishing_makes_both_daemons_take_memory_up_to_their_limit(cluster):
    options = ["--memory", MEMORY_BYTES]
    cluster.start_hosts(node_options=options, agent_options=options)
    daemons = [cluster.nodes[0], cluster.agents[0]]
    assert max(map(get_resident_bytes, daemons)) <= 32 * MIB

    cluster.publish_image("image", make_image_bytes(BLOCK_SIZE) + bytes(2 * MEMORY_BYTES))
    wait_until(lambda: min(map(get_resident_bytes, daemons)) >= MEMORY_BYTES, "preallocation")
    for daemon in daemons:
        daemon.check_peak_resident_memory(MEMORY_BYTES)


def test_preallocate_takes_all_memory_without_an_image(cluster):
    cluster.start_hosts(roles=["agent"], agent_options=["--memory", MEMORY_BYTES, "--preallocate"])
    wait_until(lambda: get_resident_bytes(cluster.agents[0]) >= MEMORY_BYTES, "preallocation")
