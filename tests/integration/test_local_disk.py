"""An agent whose data directory is on a real file system that hangs, fails or fills up."""

import contextlib
import fcntl
import os
import random
import shutil
import socket
import struct
import subprocess
import termios
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from audit.content import get_payload
from audit.record import Request
from audit.vhost_user_client import VhostUserClient
from desktop_disk import RequestError, connect_disk, get_deadline, read_disk
from fuse_mount import wait_for_fuse_mount
from local_cluster import BLOCK_SIZE, KIB, MIB, connect_nbd, make_image_bytes
from loop_disk import mount_disk_image, mount_loop_disk, write_back_and_evict
from processes import TIMEOUT_SECONDS, wait_until

IMAGE = make_image_bytes(8 * MIB)
DISK_SIZE = 256 * MIB
AGENT_MEMORY_BYTES = 64 * MIB
SO_SNDBUFFORCE = 32
VHOST_USER_REFUSAL_SECONDS = 5  # A second client of a live connection is refused after this time.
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


def wait_for_started_writes(cluster, write_count):
    def count_writes():
        cluster.run_desktop_command("list")  # It makes the desktops publish their statistics.
        return cluster.agents[0].get_metric("bootcache_agent_writes_total")

    wait_until(lambda: count_writes() >= write_count, f"{write_count} writes to start")


def lose_unflushed_write(agent, local_disk, disk):
    """Make a write to `disk` whose background writeback fails, and whose pages are evicted."""
    for index in range(20):  # The overlay starts using the journal.
        disk.run_request("write", index * 4 * KIB, 4 * KIB)
        disk.run_request("flush")
    # The write must need no allocation, which ext4 would retry until the device works again.
    overlay_path = agent.storage_directory / "desktops/d1.overlay"
    with overlay_path.open("ab", buffering=0) as file:
        file.write(bytes(512 * KIB))
        os.fsync(file.fileno())
    disk.run_request("write", MIB, 16 * KIB, 1)
    local_disk.fail_writeback([overlay_path], TIMEOUT_SECONDS)
    with pytest.raises(RequestError):
        disk.run_request("read", MIB, 16 * KIB)


def test_buffered_write_of_a_closed_connection_never_replaces_a_later_one(cluster, local_disk):
    uri = cluster.create_desktop("d1", "lab")
    offset = 4 * MIB  # The agent buffers at most this much, and the rest stays in the socket.
    old_handle = nbd.NBD()
    old_handle.connect_uri(uri)
    with socket.socket(fileno=os.dup(old_handle.aio_get_fd())) as old_socket:
        old_socket.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 2 * offset)
    with connect_nbd(uri) as new_handle:
        with local_disk.hang_writes():
            send_write(old_handle, b"o" * (offset + BLOCK_SIZE), 0)
            del old_handle  # This closes the socket.
            cookie = send_write(new_handle, b"n" * BLOCK_SIZE, offset, nbd.CMD_FLAG_FUA)
            wait_until(lambda: count_unread_bytes(new_handle) == 0, "the new write to arrive")
        wait_for_reply(new_handle, cookie)
    wait_until(lambda: cluster.run_json_command("desktop", "list")[0]["state"] == "disconnected")
    assert read_disk(uri)[offset:offset + BLOCK_SIZE].count(b"n") == BLOCK_SIZE


def test_vhost_user_client_waits_for_the_write_of_a_closed_connection(cluster, local_disk):
    path = cluster.create_desktop("d1", "lab", "--frontend", "vhost-user")
    old_client = VhostUserClient(path)
    old_client.connect(get_deadline())
    with ThreadPoolExecutor(1) as executor:
        with local_disk.hang_writes():
            with pytest.raises(TimeoutError):
                list(old_client.execute_requests({0: Request("write", 0, MIB)}, time.monotonic()))
            wait_for_started_writes(cluster, 1)
            old_client.disconnect()
            content = executor.submit(read_disk, path)
            with pytest.raises(TimeoutError):
                content.result(VHOST_USER_REFUSAL_SECONDS + 1)
        assert content.result() == get_payload(0, MIB) + IMAGE[MIB:]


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
    # If the agent was killed before it saw the disconnect, this process stays revoked.
    assert {path.name for path in agent.run_directory.glob("d1.*")} <= {"d1.clients"}


def test_agent_keeps_the_desktops_of_a_data_disk_that_appears_after_its_start(cluster):
    cluster.publish_image("lab", IMAGE)
    [agent] = cluster.register_host(roles=["agent"])
    agent.start()
    uri = cluster.create_desktop("d1", "lab")
    with connect_nbd(uri) as disk:
        disk.pwrite(b"written", 0)
    wait_until(lambda: not list(agent.run_directory.glob("d1.clients")), "the stored disconnect")
    agent.stop()
    late_disk = agent.data_directory.rename(cluster.directory / "late-disk")
    agent.start()
    agent.pause()
    agent.data_directory.rename(cluster.directory / "beneath-the-mount")
    late_disk.rename(agent.data_directory)
    agent.resume()
    cluster.run_desktop_command("create", "d1", "--image", "lab", expected_code=1)
    assert agent.wait_for_exit() == 1
    agent.start()
    assert read_disk(uri).startswith(b"written")


def test_full_run_directory_permits_boots_and_hides_no_lost_write(cluster, local_disk):
    [agent] = cluster.agents
    agent.stop()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "run", agent.run_directory],
                   check=True)
    try:
        with pytest.raises(OSError, match="No space left"):
            (agent.run_directory / "filler").write_bytes(bytes(MIB))
        agent.start()
        uri, other_uri = (cluster.create_desktop(name, "lab") for name in ["d1", "d2"])
        with connect_disk(uri) as disk, connect_disk(other_uri) as other_disk:
            lose_unflushed_write(agent, local_disk, disk)
            other_disk.run_request("write", 0, 4 * KIB)
        agent.restart()
        with pytest.raises(ConnectionError):
            read_disk(uri)
        assert "lost acknowledged writes" in cluster.run_json_command("desktop", "list")[0]["error"]
        assert read_disk(other_uri) == get_payload(0, 4 * KIB) + IMAGE[4 * KIB:]

        cluster.run_desktop_command("reset", "d1", "--force")
        cluster.run_desktop_command("reset", "d2")
        assert read_disk(other_uri) == IMAGE
        agent.restart()
        assert read_disk(other_uri) == IMAGE
    finally:
        subprocess.run(["umount", "--lazy", agent.run_directory], check=True)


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


def write_until_no_space(handle):
    """Write consecutive MiB, and return how many bytes succeeded."""
    offset = 0
    with pytest.raises(nbd.Error, match="No space left"):
        while True:
            handle.pwrite(IMAGE[:MIB], offset)
            offset += MIB
    return offset


@pytest.fixture
def large_uri(cluster, local_disk):
    """The URI of a desktop whose disk is larger than the agent's file system."""
    source_path = cluster.directory / "large.raw"
    with source_path.open("wb") as source_file:
        source_file.write(IMAGE)
        source_file.truncate(2 * DISK_SIZE)
    cluster.run_command("image", "publish", "large", source_path)
    return cluster.create_desktop("large", "large")


@pytest.mark.parametrize("frontend", FRONTENDS)
def test_desktop_that_writes_without_end_stops_only_itself(cluster, large_uri, frontend):
    uri = cluster.create_desktop("d1", "lab", "--frontend", frontend)
    with connect_disk(uri) as disk, connect_nbd(large_uri) as handle:
        assert write_until_no_space(handle) > DISK_SIZE // 2
        with pytest.raises(nbd.Error, match="No space left"):
            handle.zero(8 * MIB, DISK_SIZE, nbd.CMD_FLAG_NO_HOLE)
        for offset in range(0, len(IMAGE), MIB):
            disk.run_request("write", offset, MIB)
        disk.run_request("flush")
        assert disk.read_content() == get_payload(0, MIB) * (len(IMAGE) // MIB)
        assert read_disk(cluster.create_desktop("d2", "lab")) == IMAGE


def send_requests(handle, start_request, offsets):
    """Pipeline start_request(offset, callback) for each offset, and return the error numbers."""
    error_numbers = set()

    def record_error(error):
        error_numbers.add(error.value)
        return 1

    for offset in offsets:
        start_request(offset, record_error)
        while handle.aio_in_flight() >= 64:
            assert handle.poll(TIMEOUT_SECONDS * 1000)
    while handle.aio_in_flight() > 0:
        assert handle.poll(TIMEOUT_SECONDS * 1000)
    return error_numbers - {0}


def test_repeated_zeroing_of_one_sector_stops_only_that_desktop(cluster, local_disk, large_uri):
    free_bytes = shutil.disk_usage(local_disk.directory).free
    (local_disk.directory / "filler").write_bytes(bytes(free_bytes - 16 * MIB))
    with connect_nbd(large_uri) as handle:
        for offset in range(0, 12 * MIB, MIB):
            handle.pwrite(IMAGE[:MIB], offset)
        send_requests(handle, lambda offset, callback: handle.aio_zero(512, offset, callback),
                      [DISK_SIZE] * 160_000)
        assert shutil.disk_usage(local_disk.directory).free > 2 * MIB
        with connect_nbd(cluster.create_desktop("d1", "lab")) as neighbour:
            neighbour.pwrite(IMAGE[:MIB], 0)


def test_compaction_of_whole_disk_trims_under_many_extents_ends(cluster, large_uri):
    sector = nbd.Buffer.from_bytearray(bytearray(IMAGE[:512]))
    with connect_nbd(large_uri) as handle:
        assert not send_requests(
            handle, lambda offset, callback: handle.aio_trim(2 * DISK_SIZE, offset, callback),
            [0] * 200_000)
        assert not send_requests(
            handle, lambda offset, callback: handle.aio_pwrite(sector, offset, callback),
            range(0, 100 * MIB, 2 * KIB))
        for _ in range(200):
            wait_for_reply(handle, send_write(handle, IMAGE[:MIB], DISK_SIZE))
        assert handle.pread(4 * KIB, 0) == (IMAGE[:512] + bytes(1536)) * 2
    cluster.run_desktop_command("reset", "large", "--force")


@pytest.mark.parametrize("is_file_system_full", [False, True])
def test_trim_frees_the_space_of_a_desktop_that_ran_out(local_disk, large_uri, is_file_system_full):
    with connect_nbd(large_uri) as handle:
        written_bytes = write_until_no_space(handle)
        if is_file_system_full:
            with pytest.raises(OSError, match="No space left"):
                (local_disk.directory / "filler").write_bytes(bytes(DISK_SIZE))
        handle.trim(2 * DISK_SIZE, 0)
        wait_until(lambda: shutil.disk_usage(local_disk.directory).free > written_bytes - 2 * MIB,
                   "the trimmed space to be free")
        assert write_until_no_space(handle) > written_bytes // 2
        assert handle.pread(MIB, 0) == IMAGE[:MIB]


def test_write_after_a_partial_trim_waits_for_compaction(large_uri):
    with connect_nbd(large_uri) as handle:
        written_bytes = write_until_no_space(handle)
        trimmed_bytes = 32 * MIB
        handle.trim(trimmed_bytes, written_bytes - trimmed_bytes)
        for offset in range(DISK_SIZE, DISK_SIZE + trimmed_bytes // 2, MIB):
            handle.pwrite(IMAGE[:MIB], offset)
        for offset in range(0, written_bytes - trimmed_bytes, MIB):
            assert handle.pread(MIB, offset) == IMAGE[:MIB]


def test_desktop_list_shows_the_allocated_size(cluster, large_uri):
    with connect_nbd(large_uri) as handle:
        handle.zero(100 * MIB, 0, nbd.CMD_FLAG_NO_HOLE)
    [desktop] = cluster.run_json_command("desktop", "list")
    [overlay_path] = cluster.agents[0].storage_directory.glob("desktops/large.overlay*")
    assert desktop["overlay_bytes"] == pytest.approx(overlay_path.stat().st_blocks * 512, rel=0.01)


def fill_cache_and_create_400_desktops(cluster):
    cluster.publish_image("filler", make_image_bytes(AGENT_MEMORY_BYTES, seed=2))
    read_disk(cluster.create_desktop("filler", "filler"))
    desktop_ids = [f"d{index}" for index in range(400)]
    return cluster.run_desktop_command("create", *desktop_ids, "--image", "lab").stdout.split()


@pytest.mark.release_only
def test_400_desktops_that_write_to_a_hung_disk_stay_within_the_memory_limit(cluster, local_disk):
    [agent] = cluster.agents
    uris = fill_cache_and_create_400_desktops(cluster)
    payload = get_payload(0, 128 * KIB)
    with contextlib.ExitStack() as stack:
        handles = [stack.enter_context(connect_nbd(uri)) for uri in uris]
        with local_disk.hang_writes():
            cookies = [send_write(handle, payload, 0) for handle in handles]
            wait_for_started_writes(cluster, len(uris))
        for handle, cookie in zip(handles, cookies):
            wait_for_reply(handle, cookie)
            assert handle.pread(len(payload), 0) == payload
    agent.check_peak_resident_memory(AGENT_MEMORY_BYTES)


@pytest.mark.release_only
def test_400_desktops_that_read_from_a_hung_disk_stay_within_the_memory_limit(cluster):
    cluster.publish_image("lab", IMAGE)
    [agent] = cluster.register_host(roles=["agent"])
    # A frozen file system still serves reads, so this disk is a file of a FUSE server that pauses.
    image_path = cluster.directory / "fuse/nbd"
    image_path.parent.mkdir()
    nbdkit_command = ["[", "nbdkit", "--exit-with-parent", "memory", DISK_SIZE, "]"]
    server = cluster.spawn_process("disk", ["nbdfuse", image_path.parent, *nbdkit_command])
    wait_for_fuse_mount(server, image_path.exists)
    payload = get_payload(0, 128 * KIB)
    with contextlib.ExitStack() as stack:
        stack.callback(subprocess.run, ["fusermount3", "-u", "-z", image_path.parent], check=True)
        stack.enter_context(mount_disk_image(agent.data_directory, image_path))
        stack.callback(agent.kill)
        agent.start()
        handles = [stack.enter_context(connect_nbd(uri))
                   for uri in fill_cache_and_create_400_desktops(cluster)]
        for handle in handles:
            handle.pwrite(payload, 0, nbd.CMD_FLAG_FUA)
        for path in [*agent.storage_directory.glob("desktops/d*.overlay"), image_path]:
            write_back_and_evict(path)
        buffers = [nbd.Buffer(len(payload)) for _ in handles]
        server.pause()
        try:
            cookies = [handle.aio_pread(buffer, 0) for handle, buffer in zip(handles, buffers)]
            wait_until(lambda: len(os.listdir(f"/proc/{agent.pid}/task")) > len(handles),
                       "a thread for each read")
        finally:
            server.resume()
        for handle, cookie, buffer in zip(handles, cookies, buffers):
            wait_for_reply(handle, cookie)
            assert buffer.to_bytearray() == payload
        agent.check_peak_resident_memory(AGENT_MEMORY_BYTES)


def test_reads_of_a_fragmented_disk_match_a_byte_array(cluster):
    model = bytearray(IMAGE[:3 * BLOCK_SIZE])
    cluster.publish_image("lab", model)
    cluster.start_hosts(roles=["agent"])
    generator = random.Random(1)
    with connect_nbd(cluster.create_desktop("d1", "lab")) as handle:
        for index in range(8000):
            length = generator.randint(1, 8)
            offset = generator.randrange(2 * BLOCK_SIZE)
            data = bytes(length) if index % 4 == 0 else generator.randbytes(length)
            handle.trim(length, offset) if index % 4 == 0 else handle.pwrite(data, offset)
            model[offset:offset + length] = data
            if index % 50 == 0:
                start, end = sorted(generator.sample(range(len(model) + 1), 2))
                assert handle.pread(end - start, start) == model[start:end], (start, end)


@pytest.mark.release_only
@pytest.mark.parametrize("is_written_first", [False, True])
def test_read_of_every_second_byte_written_stays_within_the_memory_limit(cluster, is_written_first):
    cluster.publish_image("lab", IMAGE)
    cluster.start_hosts(roles=["agent"])
    length = MIB // 2
    expected = bytearray(get_payload(0, length) if is_written_first else IMAGE[:length])
    buffer = nbd.Buffer.from_bytearray(bytearray(b"x"))
    with connect_nbd(cluster.create_desktop("d1", "lab")) as handle:
        if is_written_first:
            handle.pwrite(expected, 0)
        for offset in range(0, length, 2):
            expected[offset] = ord("x")
            handle.aio_pwrite(buffer, offset, lambda _error: 1)
            while handle.aio_in_flight() > (64 if offset + 2 < length else 0):
                handle.poll(-1)
        assert handle.pread(length, 0) == expected
    cluster.agents[0].check_peak_resident_memory(AGENT_MEMORY_BYTES)


def test_volatile_writes_need_no_disk_and_are_refused_after_a_host_crash(cluster, local_disk):
    [agent] = cluster.agents
    uri = cluster.create_desktop("d1", "lab", "--volatile-writes")
    result = cluster.run_desktop_command("create", "d1", "--image", "lab", expected_code=1)
    assert "exists with --volatile-writes" in result.stderr
    with connect_nbd(uri) as disk:
        disk.pwrite(b"written", 0)
        with local_disk.fail_requests():
            disk.flush()

    def reboot_host():
        for path in agent.run_directory.glob("d1.*"):
            path.unlink()
        agent.start()

    agent.restart()
    assert agent.stop() == 0
    reboot_host()
    assert read_disk(uri).startswith(b"written")
    # This process survives the crash, and would otherwise be expected to reconnect.
    wait_until(lambda: not list(agent.run_directory.glob("d1.clients")), "the stored disconnect")
    agent.kill()
    reboot_host()
    with pytest.raises(ConnectionError):
        read_disk(uri)
    assert "volatile writes" in cluster.run_json_command("desktop", "list")[0]["error"]
    cluster.run_desktop_command("reset", "d1")
    assert read_disk(uri) == IMAGE
