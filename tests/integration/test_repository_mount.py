"""A repository mount that is missing, stale or hung."""

import os
import signal
from pathlib import Path

import pytest

from desktop_disk import read_disk
from fuse_mount import mount_repository
from local_cluster import BLOCK_SIZE, connect_nbd, make_image_bytes

OLD_CONTENT = make_image_bytes(seed=1)


@pytest.fixture
def mount(cluster):
    with mount_repository(cluster) as new_mount:
        yield new_mount


def list_child_pids(process):
    paths = Path(f"/proc/{process.pid}/task").glob("*/children")
    return [int(pid) for path in paths for pid in path.read_text().split()]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_agent_restarts_while_its_open_image_file_hangs(cluster, mount, signal_number):
    cluster.publish_image("image", OLD_CONTENT)
    [node] = cluster.register_host(roles=["node"])
    cluster.start_hosts(roles=["agent"], agent_options=["--repository", mount.path])
    [agent] = cluster.agents
    uri = cluster.create_desktop("desktop", "image")
    with connect_nbd(uri) as disk:
        disk.pwrite(b"written", 0)
        assert disk.pread(BLOCK_SIZE, BLOCK_SIZE) == OLD_CONTENT[BLOCK_SIZE:2 * BLOCK_SIZE]
    assert agent.get_metric("bootcache_cluster_fallback_reads_total") > 0

    mount.start_hang()
    agent.send_signal(signal_number)
    agent.wait_for_exit()
    node.start()
    agent.start()

    assert read_disk(uri) == b"written" + OLD_CONTENT[7:]


def test_reads_continue_after_the_file_server_is_killed(cluster):
    cluster.publish_image("image", OLD_CONTENT)
    cluster.start_hosts(roles=["agent"], agent_options=["--no-readahead"])
    [agent] = cluster.agents
    uri = cluster.create_desktop("desktop", "image")
    with connect_nbd(uri) as disk:
        assert disk.pread(BLOCK_SIZE, 0) == OLD_CONTENT[:BLOCK_SIZE]
        [file_server_pid] = list_child_pids(agent)

        os.kill(file_server_pid, signal.SIGKILL)

        assert disk.pread(len(OLD_CONTENT), 0) == OLD_CONTENT
