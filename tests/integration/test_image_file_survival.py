"""Reads of image files wait for the agent, and then succeed. TEST_KILL_COUNT lengthens one test."""

import contextlib
import os
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from image_mount import (VerifyingReader, get_image_path, is_mounted, remove_mount,  # noqa: F401
                         requires_fuse, start_mounted_host)
from local_cluster import BLOCK_SIZE, BOOTCACHE, MIB, make_image_bytes
from processes import TIMEOUT_SECONDS, wait_until

pytestmark = requires_fuse


def wait_for_progress(readers):
    for reader, read_count in [(reader, reader.read_count) for reader in readers]:
        # One read may have been answered before this call.
        wait_until(lambda: reader.has_read_more_than(read_count + 1), poll_interval=0.002)


def find_process(*arguments):
    """Return the pid of the only process that has all of `arguments`."""
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if set(map(os.fsencode, arguments)) <= set(path.read_bytes().split(b"\0")):
                pids.append(int(path.parent.name))
    [pid] = pids
    return pid


def test_reads_and_opens_survive_kills_and_stops(cluster, start_mounted_host):  # noqa: F811
    agent = start_mounted_host("--memory", "8MiB")
    content = make_image_bytes(8 * MIB) + bytes(2 * MIB) + make_image_bytes(2 * MIB, seed=2)
    cluster.publish_image("base", content)
    path = get_image_path(cluster, "base")
    generator = random.Random(1)
    with contextlib.ExitStack() as stack:
        readers = [stack.enter_context(VerifyingReader(path, content, mode, seed))
                   for seed, mode in enumerate(["direct"] * 3 + ["buffered"] * 2 + ["reopen"])]
        for index in range(int(os.environ.get("TEST_KILL_COUNT", 25))):
            if index % 10 == 5:
                assert agent.stop() == 0
            agent.kill()
            agent.spawn()
            if index % 10 != 0:  # The others are killed while they start.
                wait_for_progress(readers)
            time.sleep(generator.uniform(0, 0.03))
        wait_for_progress(readers)
    wait_until(lambda: agent.get_metric("bootcache_agent_connected_desktops") == 0, "the releases")


def test_waiting_misses_block_no_hit_and_survive_a_kill(cluster, start_mounted_host):  # noqa: F811
    array = cluster.start_array()
    agent = start_mounted_host("--no-readahead", "--no-boot-profiles")
    content = make_image_bytes(201 * BLOCK_SIZE)
    cluster.publish_image("base", content)
    descriptor = os.open(get_image_path(cluster, "base"), os.O_RDONLY | os.O_DIRECT)

    def check_block(index):
        offset = index * BLOCK_SIZE
        assert os.pread(descriptor, BLOCK_SIZE, offset) == content[offset:offset + BLOCK_SIZE]

    check_block(0)
    array.pause()
    executor = ThreadPoolExecutor(201)
    misses = [executor.submit(check_block, index) for index in range(1, 201)]
    wait_until(lambda: all(miss.running() for miss in misses))
    executor.submit(check_block, 0).result(TIMEOUT_SECONDS)
    agent.kill()
    assert not any(miss.done() for miss in misses)
    array.resume()
    agent.start()
    for miss in misses:
        miss.result(TIMEOUT_SECONDS)
    os.close(descriptor)


def test_cached_version_is_cloned_and_first_opened_in_an_outage(
        cluster, start_mounted_host):  # noqa: F811
    array = cluster.start_array()
    start_mounted_host()
    content = make_image_bytes()
    for name in ("opened", "cloned"):
        cluster.publish_image(name, content)
        cluster.run_command("image", "warm", name)
    array.pause()

    assert get_image_path(cluster, "opened@1").read_bytes() == content
    cluster.run_command("image", "clone", "cloned@1", cluster.directory / "clone.qcow2")

    array.resume()
    for name in ("opened", "cloned"):
        assert "pin" in cluster.run_command("image", "remove", f"{name}@1", expected_code=1).stderr


def test_first_open_after_a_restart_waits_for_an_array_that_fails_reads(
        cluster, start_mounted_host):  # noqa: F811
    error_path = cluster.directory / "array-fails"
    cluster.start_array(["error"], ["error-pread-rate=100%", f"error-pread-file={error_path}"])
    agent = start_mounted_host()
    cluster.publish_image("base", make_image_bytes())
    path = get_image_path(cluster, "base")
    error_path.touch()
    agent.restart()

    def start_waiting_reader(name):
        reader = cluster.spawn_process(name, ["cp", path, cluster.directory / name])
        reader.wait_while_running(
            lambda: f"file_open_waits_for_catalog pid={reader.pid} " in agent.read_log(), "a retry")
        return reader

    killed_reader = start_waiting_reader("killed")
    killed_reader.send_signal(signal.SIGKILL)
    assert killed_reader.wait_for_exit() == -signal.SIGKILL
    reader = start_waiting_reader("copy")
    error_path.unlink()
    assert reader.wait_for_exit() == 0
    assert (cluster.directory / "copy").read_bytes() == make_image_bytes()


@pytest.mark.parametrize("aio", ["threads", "native", "io_uring"])
def test_killed_qemu_exits_while_its_read_waits(cluster, start_mounted_host, aio):  # noqa: F811
    array = cluster.start_array()
    start_mounted_host("--no-readahead", "--no-boot-profiles")
    cluster.publish_image("base", make_image_bytes())
    path = get_image_path(cluster, "base")
    subprocess.run(["head", "-c1", path], check=True, capture_output=True)
    array.pause()
    qemu = cluster.spawn_process("qemu", [
        "qemu-io", "-r", "-f", "raw", "-t", "none", "--aio", aio, "-c", "read 2M 4k", path])
    wait_until(lambda: cluster.run_json_command("boot", "list"), "the read")
    qemu.send_signal(signal.SIGKILL)
    assert qemu.wait_for_exit() == -signal.SIGKILL
    array.resume()


def test_agent_replaces_a_mount_that_lost_its_holder(cluster, start_mounted_host):  # noqa: F811
    agent = start_mounted_host()
    cluster.publish_image("base", make_image_bytes())
    path = get_image_path(cluster, "base")
    holder_pid = find_process("hold-mount", agent.mount_directory)
    os.kill(holder_pid, signal.SIGKILL)
    assert path.read_bytes() == make_image_bytes()
    agent.restart()
    assert path.read_bytes() == make_image_bytes()

    agent.kill()
    os.kill(find_process("hold-mount", agent.run_directory), signal.SIGKILL)
    with pytest.raises(OSError):  # This waits until the holder has exited.
        os.statvfs(agent.mount_directory)
    agent.start()
    assert path.read_bytes() == make_image_bytes()


def test_open_file_survives_alternate_kills_of_the_holder_and_the_agent(
        cluster, start_mounted_host):  # noqa: F811
    agent = start_mounted_host()
    cluster.publish_image("base", make_image_bytes())
    with VerifyingReader(get_image_path(cluster, "base"), make_image_bytes(), "direct") as reader:
        for _ in range(2):
            for kill_count in [1, 2]:
                os.kill(find_process("hold-mount", agent.run_directory), signal.SIGKILL)
                wait_until(lambda: agent.read_log().count("mount_holder_exited") == kill_count)
            agent.kill()
            agent.start()
            wait_for_progress([reader])


def test_cluster_up_restarts_a_killed_agent_and_unmounts(cluster):
    mount_directory = cluster.directory / "images/host1"
    up = cluster.spawn_process("up", [
        BOOTCACHE, "cluster", "up", "--hosts", 1, "--directory", cluster.directory,
        "--mount", mount_directory.parent, "--memory", "64MiB"])
    try:
        up.wait_for_log("daemons are ready")
        cluster.publish_image("base", make_image_bytes())
        path = get_image_path(cluster, "base")
        with VerifyingReader(path, make_image_bytes(), "direct") as reader:
            for signal_number in [signal.SIGKILL, signal.SIGTERM]:
                pid = find_process("agent", mount_directory)
                os.kill(pid, signal_number)
                wait_until(lambda: not Path(f"/proc/{pid}").exists())
                wait_for_progress([reader])
        assert path.parent.exists() and cluster.run_command("status").returncode == 0
        assert up.stop() == 0
        assert not is_mounted(mount_directory)
    finally:
        remove_mount(mount_directory)
