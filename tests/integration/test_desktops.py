"""Desktop commands, overlays and agent restarts, through real processes and both front ends."""

import itertools
import os
import random
import resource
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from audit.content import PAYLOAD_ID_COUNT, SECTOR_SIZE, get_payload
from desktop_disk import RequestError, connect_disk, read_disk
from local_cluster import BLOCK_SIZE, KIB, MIB, make_image_bytes
from processes import TIMEOUT_SECONDS, wait_until

IMAGE_SIZE = MIB + 1536
VERSION_1 = make_image_bytes(IMAGE_SIZE, seed=1)
VERSION_2 = make_image_bytes(IMAGE_SIZE, seed=2)
PAYLOAD = get_payload(0, 8 * KIB)
WRITTEN_DISK = PAYLOAD + VERSION_1[len(PAYLOAD):]
# virtio-blk has no status for ENOSPC.
NO_SPACE_ERRORS = {"nbd": "No space left", "vhost-user": "status 1"}


@pytest.fixture(autouse=True, params=["nbd", "vhost-user"])
def frontend(request, cluster):
    cluster.environment["BOOTCACHE_FRONTEND"] = request.param
    return request.param


@pytest.fixture
def agent(cluster):
    cluster.publish_image("lab", VERSION_1)
    cluster.start_hosts()
    return cluster.agents[0]


def create_written_desktop(cluster, desktop_id="d1", *options, **keywords):
    uri = cluster.create_desktop(desktop_id, "lab", *options, **keywords)
    with connect_disk(uri) as disk:
        disk.run_request("write", 0, len(PAYLOAD))
        disk.run_request("flush")
    return uri


def expect_no_space(frontend):
    return pytest.raises(RequestError, match=NO_SPACE_ERRORS[frontend])


def list_states(cluster, *options):
    desktops = cluster.run_json_command("desktop", "list", *options)
    return {desktop["id"]: desktop["state"] for desktop in desktops}


def test_version_and_writes_last_until_reset(cluster, agent):
    uri = create_written_desktop(cluster)
    cluster.publish_image("lab", VERSION_2)
    assert cluster.create_desktop("d1", "lab") == uri
    assert read_disk(uri) == WRITTEN_DISK
    cluster.run_desktop_command("reset", "d1")
    assert read_disk(uri) == VERSION_2
    cluster.run_desktop_command("reset", "d1", "--image", "lab@1")
    agent.restart()
    assert read_disk(uri) == VERSION_1
    cluster.run_desktop_command("delete", "d1")
    assert not list((agent.storage_directory / "desktops").iterdir())
    with pytest.raises(ConnectionError):
        read_disk(uri)


def test_invalid_requests_name_the_cause_and_change_nothing(cluster, agent, frontend):
    other_frontend = "vhost-user" if frontend == "nbd" else "nbd"
    uri = create_written_desktop(cluster)
    for arguments, expected_code, expected_text in [
        (["create", "d1", "--image", "lab@1"], 1, "desktop reset d1 --image lab@1"),
        (["create", "d1", "--image", "lab", "--frontend", other_frontend], 1,
         f"--frontend {frontend}"),
        (["create", "d2", "--image", "missing"], 1, "missing"),
        (["create", "d2", "../d3", "--image", "lab"], 2, "desktop ID"),
        (["create", "d2", "--image", "lab", "--label", "x" * 201], 2, "200 bytes"),
        (["reset", "d1", "--image", "lab@9"], 1, "9"),
        (["reset", "d2"], 1, "does not exist"),
        (["delete", "d2"], 1, "does not exist"),
    ]:
        result = cluster.run_desktop_command(*arguments, expected_code=expected_code)
        assert expected_text in result.stderr
    assert list(list_states(cluster)) == ["d1"]
    assert read_disk(uri) == WRITTEN_DISK


def test_run_directory_is_escaped_in_uris_and_limits_the_id_length(cluster):
    cluster.publish_image("lab", VERSION_1)
    run_directory = cluster.directory / ("a b&c=%41#" * 4)
    cluster.start_hosts(agent_options=["--run-directory", run_directory])
    cluster.agents[0].run_directory = run_directory
    assert read_disk(cluster.create_desktop("d1", "lab")) == VERSION_1
    result = cluster.run_desktop_command("create", "d" * 64, "--image", "lab", expected_code=2)
    assert "107" in result.stderr


def test_commands_need_only_the_run_directory(cluster, agent):
    missing_path = str(cluster.directory / "missing")
    for name in ("REPOSITORY", "KEY_FILE", "DATA_DIRECTORY"):
        cluster.environment[f"BOOTCACHE_{name}"] = missing_path
    create_written_desktop(cluster)
    cluster.run_desktop_command("export", "d1", cluster.directory / "d1.raw")
    assert (cluster.directory / "d1.raw").read_bytes() == WRITTEN_DISK
    assert cluster.run_json_command("boot", "list", "--run-directory", agent.run_directory)
    cluster.run_desktop_command("reset", "d1")
    assert list_states(cluster) == {"d1": "new"}


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_reset_is_refused_while_a_client_may_reconnect(cluster, agent, signal_number):
    uri = cluster.create_desktop("d1", "lab")
    with connect_disk(uri) as disk:
        disk.run_request("write", 0, len(PAYLOAD))
        agent.send_signal(signal_number)
        agent.wait_for_exit()
    agent.start()
    assert list_states(cluster) == {"d1": "reconnecting"}
    for command in ("reset", "delete"):
        result = cluster.run_desktop_command(command, "d1", expected_code=1)
        assert f"process {os.getpid()}" in result.stderr
    assert read_disk(uri) == WRITTEN_DISK
    cluster.run_desktop_command("reset", "d1")


def test_forced_reset_revokes_a_client_that_has_not_reconnected(cluster, agent):
    uri = create_written_desktop(cluster)
    with connect_disk(uri):
        agent.restart()
    assert "--force" in cluster.run_desktop_command("reset", "d1", expected_code=1).stderr
    cluster.run_desktop_command("reset", "d1", "--force")
    with pytest.raises(ConnectionError):
        read_disk(uri)
    assert list_states(cluster) == {"d1": "new"}


def test_overlay_limit_fails_only_the_write_that_exceeds_it(cluster, agent, frontend):
    agent.arguments += ["--overlay-limit", "12KiB"]
    agent.restart()
    with connect_disk(create_written_desktop(cluster)) as disk:
        with expect_no_space(frontend):
            disk.run_request("write", BLOCK_SIZE, len(PAYLOAD))
        assert disk.read_content() == WRITTEN_DISK
        disk.run_request("trim", 0, len(PAYLOAD))
        disk.run_request("write", BLOCK_SIZE, len(PAYLOAD))
        assert disk.run_request("read", BLOCK_SIZE, len(PAYLOAD)) == PAYLOAD


@pytest.mark.parametrize("length, file_limit", [(BLOCK_SIZE, BLOCK_SIZE), (MIB, MIB // 2)])
def test_failed_write_leaves_each_sector_old_or_new(cluster, agent, frontend, length, file_limit):
    """RLIMIT_FSIZE causes the same short write as a full file system, and needs no privileges."""
    uri = create_written_desktop(cluster)
    new_disk = get_payload(1, length) + VERSION_1[length:]
    with connect_disk(uri) as disk:
        limits = resource.prlimit(agent.pid, resource.RLIMIT_FSIZE)
        resource.prlimit(agent.pid, resource.RLIMIT_FSIZE, (file_limit, limits[1]))
        with expect_no_space(frontend):
            disk.run_request("write", 0, length, 1)
        disk.run_request("flush")
        content = disk.read_content()
        assert length > BLOCK_SIZE or content == WRITTEN_DISK
        for offset in range(0, IMAGE_SIZE, SECTOR_SIZE):
            sector = slice(offset, offset + SECTOR_SIZE)
            assert content[sector] in (WRITTEN_DISK[sector], new_disk[sector])
        # An export replays the log, as a restart would.
        cluster.run_desktop_command("export", "d1", cluster.directory / "d1.raw")
        assert (cluster.directory / "d1.raw").read_bytes() == content
        resource.prlimit(agent.pid, resource.RLIMIT_FSIZE, limits)
        disk.run_request("write", 0, length, 1)
    agent.restart()
    assert read_disk(uri) == new_disk


def test_full_file_system_fails_only_writes_until_a_reset_frees_space(cluster, frontend):
    namespace_prefix = ["unshare", "--map-root-user", "--mount"]
    mount_prefix = [*namespace_prefix, "sh", "-c", 'mount -t tmpfs -o size=8m - "$0" && exec "$@"']
    if subprocess.run([*mount_prefix, cluster.directory, "true"]).returncode != 0:
        pytest.skip("this machine does not allow private mounts")
    cluster.publish_image("lab", VERSION_1)
    [agent] = cluster.register_host(roles=["agent"])
    agent.data_directory.mkdir(parents=True)
    agent.arguments[:0] = [*mount_prefix, agent.data_directory]
    agent.start()
    filler_path = Path(f"/proc/{agent.pid}/root{agent.data_directory}/filler")
    with connect_disk(cluster.create_desktop("d2", "lab")) as disk:
        disk.run_request("write", 0, MIB)

    with connect_disk(create_written_desktop(cluster)) as disk:
        with pytest.raises(OSError, match="No space left"):
            filler_path.write_bytes(bytes(8 * MIB))
        with expect_no_space(frontend):
            disk.run_request("write", 0, MIB, 1)
        disk.run_request("flush")
        assert disk.read_content() == WRITTEN_DISK
        assert read_disk(cluster.create_desktop("d2", "lab"))[:MIB] == get_payload(0, MIB)

        cluster.run_desktop_command("reset", "d2")
        disk.run_request("write", 0, MIB // 2, 1)
        assert disk.read_content() == get_payload(1, MIB // 2) + VERSION_1[MIB // 2:]


def test_every_alignment_of_write_zero_and_trim_matches_a_byte_array(cluster, agent, frontend):
    size = 3 * BLOCK_SIZE + 1536
    model = bytearray(VERSION_1[:size])
    cluster.publish_image("small", model)
    uri = cluster.create_desktop("d1", "small")
    offsets = [0, 1, 511, 512, 4096, BLOCK_SIZE - 512, BLOCK_SIZE - 1, BLOCK_SIZE, BLOCK_SIZE + 512,
               BLOCK_SIZE + 513, 2 * BLOCK_SIZE, size - 512, size - 1, size]
    generator = random.Random(1)
    with connect_disk(uri) as disk:
        offsets = [offset for offset in offsets if offset % disk.alignment == 0]
        ranges = itertools.combinations(offsets, 2)
        cases = list(itertools.product(["write", "zero", "trim"], ranges))
        generator.shuffle(cases)
        for operation, (start, end) in cases:
            payload_id = generator.randrange(PAYLOAD_ID_COUNT)
            payload = get_payload(payload_id, end - start)
            model[start:end] = payload if operation == "write" else bytes(end - start)
            disk.run_request(operation, start, end - start, payload_id)
            assert disk.read_content() == model, (operation, start, end)
            start, end = sorted(generator.sample(offsets, 2))
            assert disk.run_request("read", start, end - start) == model[start:end]
    agent.restart()
    assert read_disk(uri) == model
    if frontend == "nbd":
        # nbdcopy skips the ranges that block status reports as zero.
        copy_path = cluster.directory / "copy.raw"
        subprocess.run(["nbdcopy", uri, copy_path], check=True, timeout=TIMEOUT_SECONDS)
        assert copy_path.read_bytes() == model


@pytest.mark.parametrize("suffix", ["overlay", "desktop"])
def test_missing_or_damaged_file_is_refused_until_it_is_restored(cluster, agent, suffix):
    uri = create_written_desktop(cluster)
    other_uri = create_written_desktop(cluster, "d2")
    path = agent.storage_directory / f"desktops/d1.{suffix}"
    content = path.read_bytes()
    for damaged_content in (None, b"", content[:-600], content[:-600] + b"\xff" * 600):
        agent.kill()
        if damaged_content is None:
            path.unlink()
        else:
            path.write_bytes(damaged_content)
        agent.start()
        cluster.run_desktop_command("create", "d1", "--image", "lab", expected_code=None)
        with pytest.raises(ConnectionError):
            read_disk(uri)
        assert list_states(cluster)["d1"] == "damaged"
        assert read_disk(other_uri) == WRITTEN_DISK
    path.write_bytes(content)
    agent.restart()
    assert read_disk(uri) == WRITTEN_DISK


def test_agent_restarts_during_an_array_outage(cluster):
    cluster.publish_image("lab", VERSION_1)
    array = cluster.start_array()
    cluster.start_hosts()
    uri = create_written_desktop(cluster)
    new_uri = cluster.create_desktop("d2", "lab")
    assert read_disk(uri) == WRITTEN_DISK
    array.kill()
    cluster.agents[0].restart()
    assert read_disk(uri) == WRITTEN_DISK

    with ThreadPoolExecutor(1) as executor:
        new_boot = executor.submit(read_disk, new_uri)
        wait_until(lambda: list_states(cluster)["d2"] == "connected", "the open of d2")
        cluster.publish_image("lab", VERSION_2)
        array.start()
        assert new_boot.result() == VERSION_2


def test_lists_cover_all_hosts_and_boots_survive_reset_and_restart(cluster, agent):
    cluster.start_hosts(roles=["agent"])
    read_disk(create_written_desktop(cluster, "d1", "--label", "Lab B12"))
    create_written_desktop(cluster, "d2", "--label", "C7", agent=cluster.agents[1])
    assert list(list_states(cluster, "--all-hosts")) == ["d1", "d2"]
    cluster.run_desktop_command("reset", "d1")
    assert agent.get_metric("bootcache_agent_read_bytes_total") == IMAGE_SIZE
    agent.stop()
    agent.start()

    [boot] = cluster.run_json_command("boot", "list", "--label", "Lab B12", "--since", "1h")
    assert (boot["desktop"], boot["host"], boot["version"]) == ("d1", "host1", 1)
    assert boot["sources"]["overlay"]["bytes"] == boot["written_bytes"] == len(PAYLOAD)
    assert sum(source["bytes"] for source in boot["sources"].values()) == IMAGE_SIZE
    for until in ("1h", "2001-02-03", "2001-02-03 07:55", "2001-02-03T07:55:01Z"):
        assert cluster.run_json_command("boot", "list", "--until", until) == []
    cluster.run_command("boot", "list", "--since", "7:55")
    cluster.run_command("boot", "list", "--since", "25:00", expected_code=2)

    cluster.agents[1].kill()
    result = cluster.run_command("boot", "list", expected_code=1)
    assert "Lab B12" in result.stdout and "host2" in result.stderr


def test_boot_list_names_a_paused_agent(cluster, agent):
    def get_boot():
        cluster.run_desktop_command("list")  # It makes the desktops publish their statistics.
        return cluster.run_json_command("boot", "list")[0]

    with connect_disk(create_written_desktop(cluster, "d1")) as disk:
        agent.pause()
        time.sleep(4)  # The duration of the fault.
        agent.resume()
        wait_until(lambda: disk.run_request("read", 0, len(PAYLOAD))
                   and get_boot()["pause_seconds"] >= 2, "the pause to be recorded")
    assert "agent_paused" in cluster.run_command("boot", "list").stdout


@pytest.mark.parametrize("stop_method", ["stop", "kill"])
def test_boot_that_outlasts_its_agent_is_listed_as_incomplete(cluster, agent, stop_method):
    def list_states():
        return {boot["desktop"]: boot["state"] for boot in cluster.run_json_command("boot", "list")}

    create_written_desktop(cluster, "d1")
    with connect_disk(cluster.create_desktop("d2", "lab")):
        wait_until(lambda: list_states() == {"d1": "finished", "d2": "booting"}, "both records")
        history_path = agent.storage_directory / "boots.v1.jsonl"
        wait_until(lambda: all(text in history_path.read_text() for text in ['"d2"', "finished"]))
        getattr(agent, stop_method)()
        agent.start()
        assert list_states() == {"d1": "finished", "d2": "incomplete"}


def test_boot_whose_read_hangs_is_listed_as_unanswered(cluster):
    array = cluster.start_array()
    cluster.start_hosts(roles=["agent"])
    cluster.publish_image("lab", VERSION_1)
    with connect_disk(cluster.create_desktop("d1", "lab")) as disk, ThreadPoolExecutor() as pool:
        array.pause()
        read = pool.submit(disk.run_request, "read", IMAGE_SIZE // 2, BLOCK_SIZE)
        try:
            wait_until(lambda: cluster.run_command("boot", "list").stdout.splitlines()[1]
                       .endswith("unanswered"), "the wait to be listed")
        finally:
            array.resume()
        read.result()
        wait_until(lambda: "unanswered" not in cluster.run_command("boot", "list").stdout)


def test_boot_that_waits_for_the_catalog_is_listed(cluster, agent):
    uri = cluster.create_desktop("d1", "lab")
    arguments = ["boot", "list", "--run-directory", agent.run_directory]
    moved_path = cluster.repository.rename(cluster.directory / "moved")
    with ThreadPoolExecutor() as pool:
        content = pool.submit(read_disk, uri)
        try:
            [waiting_boot] = wait_until(lambda: cluster.run_json_command(*arguments))
            table = cluster.run_command(*arguments).stdout
        finally:
            moved_path.rename(cluster.repository)
        assert content.result() == VERSION_1
    assert waiting_boot["version"] == 0 and table.splitlines()[1].endswith("open")
    [boot] = cluster.run_json_command(*arguments)
    assert (boot["boot_id"], boot["version"]) == (waiting_boot["boot_id"], 1)


def test_export_with_the_agent_stopped_is_sparse_and_private(cluster, agent):
    model = bytearray(VERSION_1 + bytes(16 * MIB))
    cluster.publish_image("lab", model)
    with connect_disk(create_written_desktop(cluster)) as disk:
        disk.run_request("zero", len(PAYLOAD), 3 * BLOCK_SIZE)
    model[:len(PAYLOAD) + 3 * BLOCK_SIZE] = PAYLOAD + bytes(3 * BLOCK_SIZE)
    agent.kill()
    cluster.publish_image("lab", VERSION_2)
    path = cluster.directory / "d1.raw"
    cluster.run_desktop_command("export", "d2", path, expected_code=1)
    cluster.run_desktop_command("export", "d1", path)
    assert "exists" in cluster.run_desktop_command("export", "d1", path, expected_code=1).stderr
    assert path.read_bytes() == model
    assert path.stat().st_blocks * 512 < 2 * MIB
    assert path.stat().st_mode & 0o077 == 0
