"""Memory that is not cached blocks, and hosts with little memory."""

import contextlib

import nbd
import pytest

from desktop_disk import read_disk
from local_cluster import BLOCK_SIZE, KIB, MIB, connect_nbd, make_image_bytes
from processes import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.release_only

MEMORY_BYTES = 64 * MIB
FILLER = make_image_bytes(2 * MEMORY_BYTES)


def fill_caches(cluster):
    cluster.publish_image("filler", FILLER)
    assert read_disk(cluster.create_desktop("filler", "filler")) == FILLER


def write_meminfo(path, total_bytes, available_bytes):
    path.touch()
    with path.open("r+") as meminfo:  # A reader never sees an empty file.
        meminfo.write(f"MemTotal: {total_bytes // KIB:12} kB\n"
                      f"MemAvailable: {available_bytes // KIB:12} kB\n")


def start_with_mounts(daemon, mounts, *options):
    """Start `daemon` without --memory, with each path of `mounts` replaced by its value."""
    script = "".join(f"mount --bind {source} {target} && " for target, source in mounts.items())
    index = daemon.arguments.index("--memory")
    del daemon.arguments[index:index + 2]
    daemon.arguments[:0] = ["unshare", "--mount", "sh", "-c", script + 'exec "$@"', "sh"]
    daemon.arguments += options
    daemon.start()


def test_400_paused_clients_stay_within_the_memory_limit(cluster):
    cluster.start_hosts(roles=["agent"], agent_options=["--desktop-threads", 64])
    [agent] = cluster.agents
    fill_caches(cluster)
    desktop_ids = [f"d{index}" for index in range(400)]
    uris = cluster.run_desktop_command("create", *desktop_ids, "--image", "filler").stdout.split()
    length = 2 * MIB  # More than a socket holds.
    with contextlib.ExitStack() as stack:
        handles = [stack.enter_context(connect_nbd(uri)) for uri in uris]
        for handle in handles:
            handle.pwrite(FILLER[:length], 0)
        buffer = nbd.Buffer(length)
        for handle in handles:
            for index in range(32):
                handle.aio_pread(buffer, index * BLOCK_SIZE)
        assert read_disk(cluster.create_desktop("other", "filler")) == FILLER
        for handle in handles:
            while handle.aio_in_flight() > 0:
                assert handle.poll(TIMEOUT_SECONDS * 1000)
    agent.check_peak_resident_memory(MEMORY_BYTES)


@pytest.mark.slow
def test_profiles_of_many_versions_stay_within_the_memory_limit(cluster, directory):
    cluster.start_hosts(agent_options=["--preload"])
    fill_caches(cluster)
    trace_path = directory / "trace.csv"
    trace_path.write_text("issue_us,complete_us,op,offset,length\n" + "".join(
        f"{index},{index},read,{index * 7 % 16380 * BLOCK_SIZE},512\n" for index in range(16380)))
    image_count = 520
    for index in range(image_count):
        with open(directory / "sparse.raw", "wb") as source:
            source.write(make_image_bytes(BLOCK_SIZE, seed=index))
            source.truncate(1024 * MIB)
        cluster.run_command("image", "publish", f"image{index}", source.name)
        cluster.run_command("image", "profile", f"image{index}", "--trace", trace_path)

    cluster.run_command("image", "warm", *(f"image{index}" for index in range(image_count)))

    assert read_disk(cluster.create_desktop("other", "filler")) == FILLER
    for daemon in cluster.agents + cluster.nodes:
        daemon.check_peak_resident_memory(MEMORY_BYTES)


def test_default_memory_fits_the_machine(cluster, directory):
    write_meminfo(directory / "meminfo", 1600 * MIB, 1600 * MIB)

    for daemon, expected_mib in zip(cluster.register_host(roles=["node", "agent"]), [800, 400]):
        start_with_mounts(daemon, {"/proc/meminfo": directory / "meminfo"})
        assert daemon.get_metric("bootcache_memory_capacity_bytes") == expected_mib * MIB


def test_default_memory_fits_the_cgroup(cluster, directory):
    (directory / "cgroup").mkdir()
    (directory / "cgroup/memory.max").write_text(str(464 * MIB))

    for daemon in cluster.register_host():
        start_with_mounts(daemon, {"/sys/fs/cgroup": directory / "cgroup"})
        assert daemon.get_metric("bootcache_memory_capacity_bytes") == 300 * MIB


def test_agent_takes_and_keeps_only_available_memory(cluster, directory):
    meminfo_path = directory / "meminfo"
    [agent] = cluster.register_host(roles=["agent"])
    write_meminfo(meminfo_path, 4096 * MIB, 0)
    start_with_mounts(agent, {"/proc/meminfo": meminfo_path}, "--memory=256MiB", "--preallocate")
    fill_caches(cluster)
    agent.check_peak_resident_memory(0)

    write_meminfo(meminfo_path, 4096 * MIB, 2048 * MIB)
    uri = cluster.create_desktop("other", "filler")
    wait_until(lambda: read_disk(uri) == FILLER
               and agent.get_metric("bootcache_memory_used_bytes") >= len(FILLER), "growth")

    write_meminfo(meminfo_path, 4096 * MIB, 0)
    wait_until(lambda: agent.get_metric("process_resident_memory_bytes") < 64 * MIB, "shrinking")
    assert read_disk(uri) == FILLER
