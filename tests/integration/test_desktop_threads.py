"""The threads that serve desktops."""

import contextlib
import os
import sys
from pathlib import Path

import pytest

import unit_system_call_filter
from local_cluster import KIB, MIB, connect_nbd, make_image_bytes
from processes import wait_until

IMAGE = make_image_bytes(4 * MIB)
READ_BYTES = 16 * KIB


def list_desktop_threads(agent):
    thread_ids = []
    for path in Path(f"/proc/{agent.pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # Pool threads exit.
            if (path / "comm").read_text() == "desktop\n":
                thread_ids.append(int(path.name))
    return thread_ids


def read_serially(handle):
    for offset in range(0, len(IMAGE), READ_BYTES):
        assert handle.pread(READ_BYTES, offset) == IMAGE[offset:offset + READ_BYTES]


def read_until_pinned(handle, agent):
    [thread_id] = list_desktop_threads(agent)

    def is_pinned_after_reads():
        read_serially(handle)
        return len(os.sched_getaffinity(thread_id)) == 1

    wait_until(is_pinned_after_reads, "a pinned desktop thread")


def wait_until_released(agent):
    def are_all_threads_released():
        with contextlib.suppress(ProcessLookupError):  # Pool threads exit.
            return all(os.sched_getaffinity(int(name)) == os.sched_getaffinity(0)
                       for name in os.listdir(f"/proc/{agent.pid}/task"))
        return False

    wait_until(are_all_threads_released, "the process's affinity in every thread")


def test_each_desktop_has_a_thread_that_its_successor_reuses(cluster):
    cluster.publish_image("lab", IMAGE)
    cluster.start_hosts(roles=["agent"])
    cluster.run_desktop_command("create", "d1", "d2", "d3", "--image", "lab")
    cluster.run_desktop_command("delete", "d2")
    with connect_nbd(cluster.create_desktop("d4", "lab")) as handle:
        read_serially(handle)
    wait_until(lambda: len(list_desktop_threads(cluster.agents[0])) == 3, "three desktop threads")


@pytest.mark.release_only
def test_200_idle_desktops_are_within_the_memory_limit(cluster):
    cluster.publish_image("lab", IMAGE)
    cluster.start_hosts(roles=["agent"])
    [agent] = cluster.agents
    desktop_ids = [f"d{index}" for index in range(200)]
    uris = cluster.run_desktop_command("create", *desktop_ids, "--image", "lab").stdout.split()

    with contextlib.ExitStack() as stack:
        for uri in uris:
            read_serially(stack.enter_context(connect_nbd(uri)))
        assert len(list_desktop_threads(agent)) == 64
    agent.check_peak_resident_memory(64 * MIB)


@pytest.mark.release_only
def test_serial_requests_make_no_system_call_that_the_packaged_units_refuse(cluster):
    cluster.publish_image("lab", IMAGE)
    daemons = cluster.register_host()
    for daemon in daemons:
        daemon.arguments[:0] = [sys.executable, unit_system_call_filter.__file__]
        daemon.spawn()
    for daemon in daemons:
        daemon.wait_until_ready()
    [agent] = cluster.agents
    with connect_nbd(cluster.create_desktop("d1", "lab")) as handle:
        read_until_pinned(handle, agent)
        handle.pwrite(IMAGE[:READ_BYTES], 0)
        handle.flush()
        read_serially(handle)
        wait_until_released(agent)
    assert " warning " not in agent.read_log()
