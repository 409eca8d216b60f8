"""The benchmark's array and replay, against independent NBD clients and servers."""

import json
import os
import re
import signal
import subprocess
import time

import nbd
import pytest

from local_cluster import BLOCK_SIZE, MIB, connect_nbd
from processes import BINARY_DIRECTORY, TIMEOUT_SECONDS, Process

BENCH = BINARY_DIRECTORY / "bootcache-bench"
ONE_DESKTOP = (
    "--workload patch --hosts 1 --desktops 1 --images 1 --window 0 "
    "--image-size 48MiB --application-size 4MiB --boot-size 2MiB"
).split()
NO_ERRORS = {"wrong_reads": 0, "lost_writes": 0, "mixed_version_reads": 0, "failed_requests": 0}


def run_bench(*arguments, expected_code=0, prefix=()):
    result = subprocess.run(
        [*prefix, BENCH, *map(str, arguments)],
        env=os.environ | {"BOOTCACHE_CONFIG": os.devnull},
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    assert result.returncode == expected_code, result.stderr
    return result


def replay_disk(uri, expected_code, options=()):
    arguments = ["replay", *ONE_DESKTOP, "--think-time", 0, "--disk", uri, "--json", *options]
    return json.loads(run_bench(*arguments, expected_code=expected_code).stdout)["replay"]


def list_error_kinds(replay):
    return {kind for kind, count in replay["errors"].items() if count > 0}


def wait_for_uri(array):
    pattern = re.compile(r"^(nbd://\S+)\n", re.M)
    return array.wait_while_running(lambda: pattern.search(array.read_log()), "its URI")[1]


class Servers:
    """The benchmark's array, and one other server for `disk_path`, a copy of the first version."""

    def __init__(self, directory):
        self.directory = directory
        self.repository = directory / "repository"
        self.repository.mkdir()
        self.results_path = directory / "array.json"
        self.disk_path = directory / "disk.raw"
        self.socket_path = directory / "disk.sock"
        self.disk_uri = f"nbd+unix:///?socket={self.socket_path}"
        self.processes = []
        self.array = self.spawn_process(
            [BENCH, "array", *ONE_DESKTOP, "--listen", "127.0.0.1:0", "--exempt-publisher"]
            + ["--array-reads-per-second", 500]
            + ["--repository", self.repository, "--output", self.results_path]
        )
        self.array_uri = wait_for_uri(self.array)
        self.disk_path.write_bytes(self.read_export("image-0.v1"))

    def spawn_process(self, arguments):
        self.processes.append(Process(arguments, self.directory / f"{len(self.processes)}.log"))
        self.processes[-1].spawn()
        return self.processes[-1]

    def read_export(self, name):
        return subprocess.check_output(["nbdcopy", f"{self.array_uri}/{name}", "-"])

    def start_server(self, program, *arguments):
        pid_path = self.directory / f"{len(self.processes)}.pid"
        options = ["--foreground", "--pidfile"] if program == "nbdkit" else ["--pid-file"]
        self.socket_path.unlink(missing_ok=True)
        server = self.spawn_process([program, *options, pid_path, *arguments])
        server.wait_while_running(pid_path.exists, "its pid file")
        return server

    def start_nbdkit(self, *arguments):
        return self.start_server("nbdkit", "--unix", self.socket_path, *arguments)


@pytest.fixture
def servers(directory):
    started = Servers(directory)
    yield started
    for process in started.processes:
        process.kill()


@pytest.mark.parametrize("server", ["nbdkit", "nbdkit-simple-replies", "qemu-nbd"])
def test_replay_accepts_a_correct_server(servers, server):
    if server == "qemu-nbd":
        servers.start_server(server, "--format=raw", "-k", servers.socket_path, servers.disk_path)
    else:
        options = ["--no-sr"] if server == "nbdkit-simple-replies" else []
        servers.start_nbdkit(*options, "file", servers.disk_path)
    replay = replay_disk(servers.disk_uri, expected_code=0)
    assert replay["errors"] == NO_ERRORS
    assert replay["read_bytes"] >= 2 * MIB
    assert 0 < replay["read_back_bytes"] <= replay["written_bytes"]


def test_replay_catches_one_wrong_bit(servers):
    content = bytearray(servers.disk_path.read_bytes())
    content[511] ^= 1
    servers.disk_path.write_bytes(content)
    servers.start_nbdkit("file", servers.disk_path)
    assert list_error_kinds(replay_disk(servers.disk_uri, expected_code=1)) == {"wrong_reads"}


def test_replay_catches_a_mixed_version(servers):
    first_block = servers.disk_path.read_bytes()[:BLOCK_SIZE]
    servers.disk_path.write_bytes(first_block + servers.read_export("image-0.v2")[BLOCK_SIZE:])
    servers.start_nbdkit("file", servers.disk_path)
    assert "mixed_version_reads" in list_error_kinds(replay_disk(servers.disk_uri, expected_code=1))


def test_replay_catches_lost_writes(servers):
    servers.start_nbdkit(
        "eval",
        f"get_size=stat -c %s {servers.disk_path}",
        f"pread=dd if={servers.disk_path} bs=1M count=$3 skip=$4 iflag=count_bytes,skip_bytes",
        "pwrite=cat >/dev/null",
        "flush=true",
    )
    assert list_error_kinds(replay_disk(servers.disk_uri, expected_code=1)) == {"lost_writes"}


def test_replay_counts_failed_requests(servers):
    servers.start_nbdkit("--filter=error", "file", servers.disk_path, "error-pread-rate=1")
    assert list_error_kinds(replay_disk(servers.disk_uri, expected_code=1)) == {"failed_requests"}


def test_replay_abandons_a_disk_that_does_not_answer(servers):
    servers.start_nbdkit("file", servers.disk_path).pause()
    replay = replay_disk(servers.disk_uri, expected_code=1, options=["--timeout", "100ms"])
    assert [boot["is_complete"] for boot in replay["boots"]] == [False]


def test_replay_abandons_its_desktops_at_the_stop_time(servers):
    servers.start_nbdkit("file", servers.disk_path).pause()
    options = ["--stop-at", int(time.time()) + 2]
    replay = replay_disk(servers.disk_uri, expected_code=1, options=options)
    assert [boot["is_complete"] for boot in replay["boots"]] == [False]


def test_limit_checks_every_byte_and_its_waits_add_up_to_the_boot_time(directory):
    arguments = ["replay", *ONE_DESKTOP, "--think-time", 0, "--local-directory", directory]
    replay = json.loads(run_bench(*arguments, "--json").stdout)["replay"]
    assert replay["errors"] == NO_ERRORS
    assert replay["read_bytes"] >= 2 * MIB
    assert not list(directory.iterdir())
    [boot] = replay["boots"]
    assert 0 < boot["one_third_time_s"] < boot["two_thirds_time_s"] < boot["boot_time_s"]
    waits = [value for name, value in boot.items() if name.endswith(("_wait_s", "_lag_s"))]
    # The remainder is the time from the last completion until the desktop's task resumes.
    assert 0 < boot["connect_time_s"] + sum(waits) <= boot["boot_time_s"]
    assert len(waits) == 5 and boot["replay_lag_s"] > 0


def test_replay_reconnects_and_resends_an_unanswered_write(servers):
    server = servers.start_nbdkit(
        "--filter=log", "--filter=delay", "file", servers.disk_path,
        "logfile=/dev/stderr", "logappend=true", "delay-write=1000",
    )
    results_path = servers.directory / "replay.json"
    replay = servers.spawn_process(
        [BENCH, "replay", *ONE_DESKTOP, "--think-time", 0]
        + ["--disk", servers.disk_uri, "--output", results_path]
    )
    server.wait_for_log("Write id=")
    server.kill()
    servers.start_nbdkit("file", servers.disk_path)
    assert replay.wait_for_exit() == 0, replay.read_log()
    assert json.loads(results_path.read_text())["replay"]["reconnect_count"] == 1


def test_array_throttles_and_counts_reads_after_the_publisher(servers):
    start_time = time.monotonic()
    with connect_nbd(f"{servers.array_uri}/image-0.v1") as handle:
        assert handle.pread(100 * BLOCK_SIZE, 0) == servers.disk_path.read_bytes()[:6400 * 1024]
        handle.pread(2, BLOCK_SIZE - 1)
    assert time.monotonic() - start_time >= 100 / 500

    servers.array.send_signal(signal.SIGUSR1)
    servers.array.wait_while_running(servers.results_path.exists, "its results")
    [counts] = json.loads(servers.results_path.read_text())["arrays"]
    assert counts["image_reads"] == 101
    assert counts["exports"]["image-0.v1"]["block_runs"] == [[2, 2], [98, 1], [668, 0]]


def test_array_serves_repository_files_with_their_size_at_open(servers):
    for content in (b"first", b"first, then appended"):
        (servers.repository / "catalog").write_bytes(content)
        assert servers.read_export("catalog") == content
    for name in ("missing", "..%2Fdisk.raw"):
        with pytest.raises(nbd.Error), connect_nbd(f"{servers.array_uri}/{name}"):
            pass


def test_array_refuses_invalid_requests_and_keeps_the_connection(servers):
    with connect_nbd(f"{servers.array_uri}/image-0.v1") as handle:
        handle.set_strict_mode(0)
        with pytest.raises(nbd.Error, match="EINVAL"):
            handle.pread(2, handle.get_size() - 1)
        with pytest.raises(nbd.Error, match="EPERM"):
            handle.pwrite(b"x", 0)
        assert handle.pread(8, 0) == servers.disk_path.read_bytes()[:8]


def test_array_reports_the_holes_of_a_recorded_layout(servers):
    array = servers.spawn_process(
        [BENCH, "array", "--workload", "recorded", "--images", 1, "--listen", "127.0.0.1:0"]
    )
    command = ["qemu-img", "map", "-f", "raw", "--output=json", f"{wait_for_uri(array)}/xfce.v1"]
    extents = json.loads(subprocess.check_output(command))
    assert sum(extent["length"] for extent in extents if extent["data"]) == 49243 * BLOCK_SIZE


@pytest.mark.parametrize(
    "option, value",
    [("--hosts", 0), ("--boot-size", "2GiB"), ("--window", "soon"), ("--start-at", 1000)],
)
def test_invalid_option_is_a_usage_error_that_names_it(directory, option, value):
    disk = f"nbd+unix:///?socket={directory}/unused"
    result = run_bench("replay", "--desktops", 1, "--disk", disk, option, value, expected_code=2)
    assert option in result.stderr
