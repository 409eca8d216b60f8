"""Desktop commands, overlays and agent restarts, through real processes."""

import contextlib
import errno
import itertools
import os
import random
import resource
import signal
import subprocess

import nbd
import pytest

from local_cluster import BLOCK_SIZE, KIB, MIB, connect_nbd, make_image_bytes
from processes import TIMEOUT_SECONDS, wait_until

IMAGE_SIZE = MIB + 1536
VERSION_1 = make_image_bytes(IMAGE_SIZE, seed=1)
VERSION_2 = make_image_bytes(IMAGE_SIZE, seed=2)
PAYLOAD = make_image_bytes(8 * KIB, seed=3)
WRITTEN_DISK = PAYLOAD + VERSION_1[len(PAYLOAD):]


@pytest.fixture
def agent(cluster):
    cluster.publish_image("lab", VERSION_1)
    cluster.start_hosts()
    return cluster.agents[0]


def read_disk(uri):
    with connect_nbd(uri) as handle:
        return handle.pread(handle.get_size(), 0)


def create_written_desktop(cluster, desktop_id="d1", *options, **keywords):
    uri = cluster.create_desktop(desktop_id, "lab", *options, **keywords)
    with connect_nbd(uri) as handle:
        handle.pwrite(PAYLOAD, 0, nbd.CMD_FLAG_FUA)
    return uri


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
    with pytest.raises(nbd.Error):
        read_disk(uri)


def test_invalid_requests_name_the_cause_and_change_nothing(cluster, agent):
    uri = create_written_desktop(cluster)
    for arguments, expected_code, expected_text in [
        (["create", "d1", "--image", "lab@1"], 1, "desktop reset d1 --image lab@1"),
        (["create", "d1", "--image", "lab", "--frontend", "vhost-user"], 1, "--frontend nbd"),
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
    with connect_nbd(uri) as handle:
        handle.pwrite(PAYLOAD, 0)
        agent.send_signal(signal_number)
        agent.wait_for_exit()
    agent.start()
    assert list_states(cluster) == {"d1": "reconnecting"}
    for command in ("reset", "delete"):
        result = cluster.run_desktop_command(command, "d1", expected_code=1)
        assert f"process {os.getpid()}" in result.stderr
    assert read_disk(uri) == WRITTEN_DISK
    cluster.run_desktop_command("reset", "d1")


def test_overlay_limit_fails_only_the_write_that_exceeds_it(cluster, agent):
    agent.arguments += ["--overlay-limit", "12KiB"]
    agent.restart()
    with connect_nbd(create_written_desktop(cluster)) as handle:
        with pytest.raises(nbd.Error) as error:
            handle.pwrite(PAYLOAD, BLOCK_SIZE)
        assert error.value.errnum == errno.ENOSPC
        assert handle.pread(IMAGE_SIZE, 0) == WRITTEN_DISK
        handle.trim(len(PAYLOAD), 0)
        handle.pwrite(PAYLOAD, BLOCK_SIZE)
        assert handle.pread(len(PAYLOAD), BLOCK_SIZE) == PAYLOAD


def test_write_that_does_not_fit_the_file_system_succeeds_later(cluster, agent):
    """RLIMIT_FSIZE causes the same short write as a full file system, and needs no privileges."""
    uri = create_written_desktop(cluster)
    with connect_nbd(uri) as handle:
        limits = resource.prlimit(agent.pid, resource.RLIMIT_FSIZE)
        resource.prlimit(agent.pid, resource.RLIMIT_FSIZE, (BLOCK_SIZE, limits[1]))
        with pytest.raises(nbd.Error) as error:
            handle.pwrite(VERSION_2[:BLOCK_SIZE], 0)
        assert error.value.errnum == errno.ENOSPC
        handle.flush()
        assert handle.pread(IMAGE_SIZE, 0) == WRITTEN_DISK
        resource.prlimit(agent.pid, resource.RLIMIT_FSIZE, limits)
        handle.pwrite(VERSION_2[:BLOCK_SIZE], 0)
    agent.restart()
    assert read_disk(uri) == VERSION_2[:BLOCK_SIZE] + VERSION_1[BLOCK_SIZE:]


def test_every_alignment_of_write_zero_and_trim_matches_a_byte_array(cluster, agent):
    size = 3 * BLOCK_SIZE + 1536
    model = bytearray(VERSION_1[:size])
    cluster.publish_image("small", model)
    uri = cluster.create_desktop("d1", "small")
    offsets = [0, 1, 511, 512, 4096, BLOCK_SIZE - 1, BLOCK_SIZE, BLOCK_SIZE + 513, 2 * BLOCK_SIZE,
               size - 512, size - 1, size]
    cases = list(itertools.product(["write", "zero", "trim"], itertools.combinations(offsets, 2)))
    generator = random.Random(1)
    generator.shuffle(cases)
    with connect_nbd(uri) as handle:
        for operation, (start, end) in cases:
            if operation == "write":
                model[start:end] = generator.randbytes(end - start)
                handle.pwrite(model[start:end], start)
            else:
                model[start:end] = bytes(end - start)
                getattr(handle, operation)(end - start, start)
            assert handle.pread(size, 0) == model, (operation, start, end)
            start, end = sorted(generator.sample(offsets, 2))
            assert handle.pread(end - start, start) == model[start:end]
    agent.restart()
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
        with pytest.raises(nbd.Error):
            read_disk(uri)
        assert list_states(cluster)["d1"] == "damaged"
        assert read_disk(other_uri) == WRITTEN_DISK
    path.write_bytes(content)
    agent.restart()
    assert read_disk(uri) == WRITTEN_DISK


def test_qemu_keeps_its_version_and_unflushed_writes_through_sigkill(cluster, agent):
    cluster.publish_image("pattern", b"\x01" * MIB)
    ids = [f"d{index}" for index in range(40)]
    desktops = cluster.run_json_command("desktop", "create", *ids, "--image", "pattern")

    def run_in_clients(command, expected_text, while_pending=lambda: None):
        for index, client in enumerate(clients):
            print(command.format(pattern=index + 10), file=client.stdin, flush=True)
        while_pending()
        for client in clients:
            assert expected_text in client.stdout.readline()
            client.stdout.readline()  # The timing line.

    with contextlib.ExitStack() as stack:
        clients = []
        for desktop in desktops:
            options = (f"driver=nbd,server.type=unix,server.path={desktop['socket_path']},"
                       f"export={desktop['id']},reconnect-delay={TIMEOUT_SECONDS}")
            arguments = ["timeout", str(TIMEOUT_SECONDS), "qemu-io", "--cache=writeback"]
            clients.append(stack.enter_context(subprocess.Popen(
                [*arguments, "--image-opts", options], text=True,
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)))
            stack.callback(clients[-1].terminate)
        run_in_clients("write -P {pattern} 0 4096", "wrote 4096/4096")
        agent.kill()
        cluster.publish_image("pattern", b"\x02" * MIB)
        run_in_clients("read -P {pattern} 0 4096", "read 4096/4096", while_pending=agent.start)
        run_in_clients("read -P 1 4096 131072", "read 131072/131072")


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

    copy_path = cluster.directory / "copy.raw"
    new_boot = cluster.spawn_process("nbdcopy", ["nbdcopy", new_uri, copy_path])
    wait_until(lambda: list_states(cluster)["d2"] == "connected", "the open of d2")
    cluster.publish_image("lab", VERSION_2)
    array.start()
    assert new_boot.wait_for_exit() == 0
    assert copy_path.read_bytes() == VERSION_2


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
    for time in ("1h", "2001-02-03", "2001-02-03 07:55", "2001-02-03T07:55:01Z"):
        assert cluster.run_json_command("boot", "list", "--until", time) == []
    cluster.run_command("boot", "list", "--since", "7:55")
    cluster.run_command("boot", "list", "--since", "25:00", expected_code=2)

    cluster.agents[1].kill()
    result = cluster.run_command("boot", "list", expected_code=1)
    assert "Lab B12" in result.stdout and "host2" in result.stderr


def test_export_with_the_agent_stopped_is_sparse_and_private(cluster, agent):
    model = bytearray(VERSION_1 + bytes(16 * MIB))
    cluster.publish_image("lab", model)
    with connect_nbd(create_written_desktop(cluster)) as handle:
        handle.zero(3 * BLOCK_SIZE, len(PAYLOAD))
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
