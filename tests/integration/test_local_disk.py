"""An agent whose data directory is on a real file system that hangs, fails or fills up."""

import fcntl
import struct
import termios

import nbd
import pytest

from audit.content import get_payload
from desktop_disk import RequestError, connect_disk, read_disk
from local_cluster import BLOCK_SIZE, KIB, MIB, connect_nbd, make_image_bytes
from loop_disk import mount_loop_disk, write_back_and_evict
from processes import TIMEOUT_SECONDS, wait_until

IMAGE = make_image_bytes(8 * MIB)
DISK_SIZE = 256 * MIB
FRONTENDS = ["nbd", "vhost-user"]


@pytest.fixture
def local_disk(cluster):
    """The LoopDisk of a running agent."""
    cluster.publish_image("lab", IMAGE)
    [agent] = cluster.register_host(roles=["agent"])
    with mount_loop_disk(agent.data_directory, DISK_SIZE) as disk:
        agent.start()
        yield disk


def count_unread_bytes(handle):
    """Return the socket memory that the agent has yet to receive from the libnbd `handle`."""
    return struct.unpack("i", fcntl.ioctl(handle.aio_get_fd(), termios.TIOCOUTQ, bytes(4)))[0]


def send_write(handle, data, offset, flags=0):
    """Put a whole write into the socket, and return its cookie."""
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset, flags=flags)
    while handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
        assert handle.poll(TIMEOUT_SECONDS * 1000)
    return cookie


def wait_for_reply(handle, cookie):
    while not handle.aio_command_completed(cookie):
        assert handle.poll(TIMEOUT_SECONDS * 1000)


def lose_unflushed_write(agent, local_disk, disk):
    """Make a write to `disk` whose background writeback fails, and whose pages are evicted."""
    for index in range(20):  # The overlay starts zero filling, so the write needs no allocation.
        disk.run_request("write", index * 4 * KIB, 4 * KIB)
        disk.run_request("flush")
    disk.run_request("write", MIB, 16 * KIB, 1)
    with local_disk.fail_requests():
        write_back_and_evict(agent.storage_directory / "desktops/d1.overlay")
    with pytest.raises(RequestError):
        disk.run_request("read", MIB, 16 * KIB)


def test_buffered_write_of_a_closed_connection_never_replaces_a_later_one(cluster, local_disk):
    uri = cluster.create_desktop("d1", "lab")
    offset = 4 * MIB  # A connection's buffers hold this much, so the rest stays in the socket.
    old_handle = nbd.NBD()
    old_handle.connect_uri(uri)
    with connect_nbd(uri) as new_handle:
        with local_disk.hang_writes():
            send_write(old_handle, b"o" * (offset + BLOCK_SIZE), 0)
            del old_handle  # This closes the socket.
            cookie = send_write(new_handle, b"n" * BLOCK_SIZE, offset, nbd.CMD_FLAG_FUA)
            wait_until(lambda: count_unread_bytes(new_handle) == 0, "the new write to arrive")
        wait_for_reply(new_handle, cookie)
    wait_until(lambda: cluster.run_json_command("desktop", "list")[0]["state"] == "disconnected")
    assert read_disk(uri)[offset:offset + BLOCK_SIZE].count(b"n") == BLOCK_SIZE


@pytest.mark.parametrize("frontend", FRONTENDS)
@pytest.mark.parametrize("has_later_write", [False, True])
def test_write_lost_by_failed_writeback_is_refused_after_a_restart(
    cluster, local_disk, frontend, has_later_write
):
    [agent] = cluster.agents
    uri = cluster.create_desktop("d1", "lab", "--frontend", frontend)
    with connect_disk(uri) as disk:
        lose_unflushed_write(agent, local_disk, disk)
        if has_later_write:
            disk.run_request("write", 2 * MIB, 4 * KIB, 2)
    for _ in range(2):
        agent.restart()
        with pytest.raises(ConnectionError):
            read_disk(uri)
    assert "lost acknowledged writes" in cluster.run_json_command("desktop", "list")[0]["error"]
    cluster.run_desktop_command("export", "d1", cluster.directory / "d1.raw", expected_code=1)
    cluster.run_desktop_command("reset", "d1", "--force")
    cluster.run_desktop_command("delete", "d1")
    assert not list(agent.run_directory.glob("d1.*"))


def test_failed_final_flush_gives_exit_code_1_and_a_refusal_after_a_reboot(cluster, local_disk):
    [agent] = cluster.agents
    uri = cluster.create_desktop("d1", "lab")
    other_uri = cluster.create_desktop("d2", "lab")
    with connect_disk(uri) as disk, connect_disk(other_uri) as other_disk:
        lose_unflushed_write(agent, local_disk, disk)
        other_disk.run_request("write", 0, 4 * KIB)
    assert agent.stop() == 1
    assert "cannot flush overlay 'd1.overlay'" in agent.read_log()
    for path in agent.run_directory.glob("d[12].*"):  # A reboot empties the run directory.
        path.unlink()
    agent.start()
    with pytest.raises(ConnectionError):
        read_disk(uri)
    assert read_disk(other_uri) == get_payload(0, 4 * KIB) + IMAGE[4 * KIB:]
