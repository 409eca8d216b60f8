"""Independent NBD clients against a running agent."""

import json
import re
import select
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from local_cluster import MIB, connect_nbd, make_image_bytes
from processes import TIMEOUT_SECONDS, wait_until

# Data, a hole, and data that ends inside a block.
IMAGE = make_image_bytes(3 * MIB) + bytes(2 * MIB) + make_image_bytes(3 * MIB + 512, seed=2)


def run_tool(*arguments):
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.fixture
def uri(cluster):
    cluster.start_hosts()
    cluster.publish_image("base", IMAGE)
    return cluster.create_desktop("lab-1", "base")


def test_qemu_img_and_nbdinfo_see_the_image_and_its_holes(uri, directory):
    source_path = directory / "expected.raw"
    source_path.write_bytes(IMAGE)
    assert "identical" in run_tool("qemu-img", "compare", "-fraw", "-Fraw", source_path, uri)

    (export,) = json.loads(run_tool("nbdinfo", "--json", "--list", uri))["exports"]
    assert (export["export-name"], export["export-size"]) == ("lab-1", len(IMAGE))
    assert export["contexts"] == ["base:allocation"]
    assert all(export[f"can_{name}"] for name in ("flush", "fua", "trim", "zero", "multi_conn"))

    extents = json.loads(run_tool("nbdinfo", "--json", "--map", uri))
    holes = [(extent["offset"], extent["length"]) for extent in extents if extent["type"] != 0]
    assert holes == [(3 * MIB, 2 * MIB)]


def test_qemu_io_reads_back_unaligned_writes_and_zeroes(uri):
    commands = ["write -P 7 65000 200001", "write -z -u 70001 1000", "write -f -P 9 4M 1"]
    commands += ["write -z 6M 1M", "flush", "read -P 7 65000 5001", "read -P 0 70001 1000"]
    run_tool("qemu-io", "-fraw", *(f"--cmd={command}" for command in commands), uri)
    expected = bytearray(IMAGE)
    for offset, data in [(65000, b"\7" * 200001), (70001, bytes(1000)), (4 * MIB, b"\x09"),
                         (6 * MIB, bytes(MIB))]:
        expected[offset:offset + len(data)] = data
    with connect_nbd(uri) as client:
        assert client.pread(len(IMAGE), 0) == expected


def test_nbdcopy_round_trip_over_several_connections(uri, directory):
    source_path, copy_path = directory / "source.raw", directory / "copy.raw"
    source_path.write_bytes(bytes(MIB) + make_image_bytes(len(IMAGE) - MIB, seed=3))
    run_tool("nbdcopy", "--threads=4", "--flush", source_path, uri)
    run_tool("nbdcopy", "--threads=4", uri, copy_path)
    assert copy_path.read_bytes() == source_path.read_bytes()


def test_fio_verifies_concurrent_random_writes(uri, directory):
    report_path = directory / "fio.json"
    run_tool(
        "fio", "--name=verify", "--ioengine=nbd", f"--uri={uri}", "--rw=randwrite", "--size=8M",
        "--bsrange=512-128k", "--iodepth=32", "--verify=crc32c", "--verify_state_save=0",
        "--output-format=json", f"--output={report_path}",
    )
    (job,) = json.loads(report_path.read_text())["jobs"]
    assert job["error"] == 0
    assert job["read"]["io_bytes"] > 4 * MIB


def test_200_clients_that_never_take_replies_block_nobody_and_use_bounded_memory(cluster):
    cluster.start_hosts(agent_options=["--memory", "8MiB"])
    image = make_image_bytes(64 * MIB)
    cluster.publish_image("base", image)
    desktop_ids = [f"lab-{index}" for index in range(200)]
    uris = cluster.run_desktop_command("create", *desktop_ids, "--image", "base").stdout.split()
    unused_buffer = nbd.Buffer(32 * MIB)
    stalled_clients = [nbd.NBD() for _ in uris]
    for index, (client, uri) in enumerate(zip(stalled_clients, uris)):
        client.set_pread_initialize(False)
        client.connect_uri(uri)
        for _ in range(16):
            client.aio_pread(unused_buffer, index * 160 * 1024)
    descriptors = [client.aio_get_fd() for client in stalled_clients]
    wait_until(lambda: len(select.select(descriptors, [], [], 0)[0]) == len(uris), "first replies")

    with connect_nbd(uris[0]) as client:
        assert client.pread(32 * MIB, MIB) == image[MIB:33 * MIB]
        client.pwrite(image[:32 * MIB], 512)
        assert client.pread(32 * MIB, 512) == image[:32 * MIB]

    process_directory = Path(f"/proc/{cluster.agents[0].pid}")
    status = (process_directory / "status").read_text()
    peak_bytes = 1024 * int(re.search(r"VmHWM:\s*(\d+)", status)[1])
    print(f"peak RSS: {peak_bytes / MIB:.1f} MiB")
    has_sanitizer = b"__sanitizer_" in (process_directory / "exe").read_bytes()
    assert has_sanitizer or peak_bytes <= 8 * MIB * 1.05 + 64 * MIB


def test_client_that_never_takes_replies_blocks_none_of_200_simultaneous_boots(cluster, uri):
    desktop_ids = [f"lab-{index}" for index in range(200)]
    uris = cluster.run_desktop_command("create", *desktop_ids, "--image", "base").stdout.split()
    stalled_client = nbd.NBD()
    stalled_client.connect_uri(uri)
    unused_buffer = nbd.Buffer(len(IMAGE))
    for _ in range(64):
        stalled_client.aio_pread(unused_buffer, 0)
    barrier = threading.Barrier(len(uris), timeout=TIMEOUT_SECONDS)

    def boot_desktop(desktop_uri):
        barrier.wait()
        with connect_nbd(desktop_uri) as client:
            barrier.wait()
            client.pwrite(desktop_uri.encode(), 0)
            return client.pread(MIB, 0) == desktop_uri.encode() + IMAGE[len(desktop_uri):MIB]

    with ThreadPoolExecutor(len(uris)) as executor:
        assert all(executor.map(boot_desktop, uris))
    assert stalled_client.aio_in_flight() == 64


def test_zeroes_with_no_hole_are_allocated(cluster, uri):
    entries = []
    client = nbd.NBD()
    client.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    client.connect_uri(uri)
    client.zero(2 * MIB, 0)
    client.zero(MIB, 0, nbd.CMD_FLAG_NO_HOLE)
    client.block_status(2 * MIB, 0, lambda context, offset, values, error: entries.extend(values))
    assert entries == [MIB, nbd.STATE_ZERO, MIB, nbd.STATE_ZERO | nbd.STATE_HOLE]
    [overlay_path] = cluster.agents[0].storage_directory.glob("desktops/*.overlay")
    assert MIB < overlay_path.stat().st_blocks * 512 < 2 * MIB
