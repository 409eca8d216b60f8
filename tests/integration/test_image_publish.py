"""`image publish` from files and NBD exports, with faults."""

import itertools
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from local_cluster import BLOCK_SIZE, BOOTCACHE, MIB, connect_nbd, make_image_bytes

OLD_CONTENT = make_image_bytes(MIB, seed=1)
NEW_CONTENT = make_image_bytes(MIB, seed=2)


@pytest.fixture
def source_path(directory):
    path = directory / "source.raw"
    path.write_bytes(NEW_CONTENT)
    return path


def start_export_server(cluster, path, *options):
    """Return an nbdkit process that serves `path`, and its URI."""
    port = cluster.reserve_port()
    arguments = ["nbdkit", "--foreground", "--ipaddr", "127.0.0.1", "--port", port.number]
    server = cluster.spawn_process("export", [*arguments, "file", path, *options])
    server.wait_while_running(port.is_listening, "nbdkit to listen")
    return server, f"nbd://{port.address}"


def start_export(cluster, path, *options):
    return start_export_server(cluster, path, *options)[1]


def spawn_publisher(cluster, source, system_call, injection):
    """Run `image publish` under strace, which applies `injection` to `system_call`."""
    arguments = ["strace", "--daemonize", "-e", system_call, f"--inject={system_call}:{injection}"]
    arguments += [BOOTCACHE, "image", "publish", "lab", source, "--threads", 1]
    # LeakSanitizer does not work under ptrace.
    return cluster.spawn_process("publisher", arguments, {"ASAN_OPTIONS": "detect_leaks=0"})


def overwrite_and_truncate(path):
    """Damage block 0, keep block 1, and remove the rest."""
    with open(path, "r+b") as file:
        file.write(b"overwritten")
        file.truncate(2 * BLOCK_SIZE)


@pytest.mark.parametrize("use_nbd", [False, True])
def test_holes_of_a_1_tib_source_are_not_stored(cluster, source_path, use_nbd):
    os.truncate(source_path, 1 << 40)
    source = start_export(cluster, source_path) if use_nbd else source_path

    assert cluster.run_json_command("image", "publish", "lab", source)["size_bytes"] == 1 << 40

    assert sum(path.stat().st_blocks * 512 for path in cluster.repository.iterdir()) < 8 * MIB
    assert cluster.run_json_command("image", "verify")[0]["intact_block_count"] == 16 + 3


def test_direct_io_copies_a_source_of_unaligned_size(cluster):
    content = NEW_CONTENT + bytes(BLOCK_SIZE) + b"tail"

    result = cluster.publish_image("lab", content, "--direct-io", "--format", "raw")

    assert Path(result["data_path"]).read_bytes() == content


def test_nbd_source_that_disconnects_is_not_published(cluster, source_path):
    server, uri = start_export_server(cluster, source_path)
    publisher = spawn_publisher(cluster, uri, "pwritev", "signal=STOP:when=1")
    publisher.wait_for_log("stopped by SIGSTOP")

    server.kill()
    publisher.resume()

    assert publisher.wait_for_exit() == 1
    assert f"cannot read source '{uri}'" in publisher.read_log()
    assert cluster.run_json_command("image", "list") == []


@pytest.mark.parametrize("options", [
    "",
    "--no-sr",
    "--filter=multi-conn multi-conn-mode=disable",
    "--filter=blocksize-policy blocksize-minimum=4K blocksize-maximum=32K "
    "blocksize-error-policy=error",
])
def test_nbd_source_is_copied(cluster, source_path, options):
    uri = start_export(cluster, source_path, *options.split())

    result = cluster.run_json_command("image", "publish", "lab", uri)

    assert Path(result["data_path"]).read_bytes() == NEW_CONTENT


@pytest.mark.parametrize("use_nbd", [False, True])
def test_no_copy_version_is_read_from_its_source(cluster, source_path, use_nbd):
    source = start_export(cluster, source_path) if use_nbd else str(source_path)

    result = cluster.run_json_command("image", "publish", "lab", source, "--no-copy")

    assert result["data_path"] == source
    assert not list(cluster.repository.glob("*.raw"))
    cluster.run_command("image", "verify", "lab")


@pytest.mark.parametrize("use_nbd", [False, True])
def test_source_that_changes_is_not_published(cluster, source_path, use_nbd):
    source = start_export(cluster, source_path) if use_nbd else source_path
    publisher = spawn_publisher(cluster, source, "pwritev", "signal=STOP:when=1")
    publisher.wait_for_log("stopped by SIGSTOP")

    with source_path.open("r+b") as file:
        file.write(b"patch")
    publisher.resume()

    assert publisher.wait_for_exit() == 1
    assert "changed while it was being published" in publisher.read_log()
    assert all(path.name.startswith("catalog") for path in cluster.repository.iterdir())


@pytest.mark.parametrize("system_call", ["pwritev", "fdatasync", "fsync", "/^link", "/^rename"])
def test_killed_publisher_leaves_complete_versions_and_no_files(cluster, source_path, system_call):
    cluster.publish_image("lab", OLD_CONTENT)

    for call_number in itertools.count(1):
        injection = f"signal=KILL:when={call_number}"
        exit_code = spawn_publisher(cluster, source_path, system_call, injection).wait_for_exit()
        cluster.run_command("image", "verify", "lab")
        if exit_code != -signal.SIGKILL:
            break

    assert (exit_code, call_number > 1) == (0, True)
    current = cluster.run_json_command("image", "list")[-1]
    assert Path(current["data_path"]).read_bytes() == NEW_CONTENT
    suffixes = [path.suffix for path in cluster.repository.iterdir() if path.stem != "catalog"]
    assert sorted(suffixes) == [".map", ".map", ".raw", ".raw"]


def test_boots_during_concurrent_publishes_get_one_complete_version(cluster):
    contents = [make_image_bytes(MIB, seed) for seed in range(10, 18)]
    cluster.publish_image("lab", OLD_CONTENT)
    cluster.start_hosts(2)

    def publish_and_boot(index):
        uri = cluster.create_desktop(f"desktop{index}", "lab", agent=cluster.agents[index % 2])
        version = cluster.publish_image("lab", contents[index])["version"]
        with connect_nbd(uri) as disk:
            return version, disk.pread(MIB, 0)

    with ThreadPoolExecutor(4) as executor:
        versions, booted_contents = zip(*executor.map(publish_and_boot, range(len(contents))))

    assert sorted(versions) == list(range(2, 10))
    for published_version, booted_content in zip(versions, booted_contents):
        assert versions[contents.index(booted_content)] >= published_version
    cluster.run_command("image", "verify", *(f"lab@{version}" for version in versions))


def test_damage_to_the_source_after_publishing_has_no_effect(cluster, source_path):
    cluster.run_command("image", "publish", "lab", source_path)
    cluster.start_hosts()

    overwrite_and_truncate(source_path)

    with connect_nbd(cluster.create_desktop("desktop1", "lab")) as disk:
        assert disk.pread(MIB, 0) == NEW_CONTENT


def test_damaged_copy_gives_errors_until_it_is_republished(cluster):
    data_path = cluster.publish_image("lab", NEW_CONTENT)["data_path"]
    array = cluster.start_array()
    cluster.start_hosts(agent_options=["--read-retry-timeout", "1s"])
    overwrite_and_truncate(data_path)

    with connect_nbd(cluster.create_desktop("desktop1", "lab")) as disk:
        assert disk.pread(BLOCK_SIZE, BLOCK_SIZE) == NEW_CONTENT[BLOCK_SIZE:2 * BLOCK_SIZE]
        for block_index in (0, 5):
            with pytest.raises(nbd.Error) as error:
                disk.pread(BLOCK_SIZE, block_index * BLOCK_SIZE)
            assert error.value.errno == "EIO"
            lines = cluster.agents[0].read_log().splitlines()
            assert any("lab@1" in line and f"block_index={block_index}" in line for line in lines)
        assert array.list_reads().count((Path(data_path).name, 0, BLOCK_SIZE)) <= 20
        verification = cluster.run_command("image", "verify", expected_code=1)
        assert "lab@1 data block 5" in verification.stderr

        cluster.publish_image("lab", NEW_CONTENT, "--staged")

        assert disk.pread(MIB, 0) == NEW_CONTENT


def test_nbd_source_may_refuse_further_connections(cluster, source_path):
    socket_path = cluster.directory / "source.sock"
    server = cluster.spawn_process("export", [
        "nbdkit", "--foreground", "--unix", socket_path, "--pidfile", cluster.directory / "pid",
        "--filter=limit", "file", source_path])
    server.wait_while_running((cluster.directory / "pid").exists, "nbdkit to listen")

    result = cluster.run_json_command("image", "publish", "a", f"nbd+unix:///?socket={socket_path}")

    assert Path(result["data_path"]).read_bytes() == NEW_CONTENT


@pytest.mark.parametrize("use_nbd", [False, True])
@pytest.mark.parametrize("offset", [MIB, 200 * MIB + 1, (1 << 39) - 1, 1 << 39],
                         ids=["zero block", "zero page", "zero directory page", "after the end"])
def test_verify_finds_data_in_place_of_a_hole(cluster, source_path, use_nbd, offset):
    os.truncate(source_path, 1 << 39)
    source = start_export(cluster, source_path) if use_nbd else source_path
    cluster.run_command("image", "publish", "lab", source, "--no-copy")

    with source_path.open("r+b") as file:
        os.pwrite(file.fileno(), b"x", offset)

    block_index = min(offset, (1 << 39) - 1) // BLOCK_SIZE
    result = cluster.run_command("image", "verify", expected_code=1)
    assert f"lab@1 data block {block_index}:" in result.stderr


def test_verify_finds_a_damaged_profile(cluster, directory):
    cluster.publish_image("lab", NEW_CONTENT + b"tail", "--format", "raw")
    trace_path = directory / "boot.csv"
    trace_path.write_text(f"0,1,read,{MIB},512\n")  # It includes the last sector's padding.
    cluster.run_command("image", "profile", "lab", "--trace", trace_path)
    cluster.run_command("image", "verify")

    next(cluster.repository.glob("*.profile")).write_bytes(bytes(BLOCK_SIZE))

    assert "lab@1 profile" in cluster.run_command("image", "verify", expected_code=1).stderr


def test_publish_succeeds_with_closed_standard_streams(cluster, source_path):
    arguments = ["sh", "-c", '"$@" <&- >&- 2>&-', "sh", BOOTCACHE, "image", "publish", "lab"]

    assert cluster.spawn_process("publisher", [*arguments, source_path]).wait_for_exit() == 0
