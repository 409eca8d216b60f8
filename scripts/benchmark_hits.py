#!/usr/bin/python3
"""Times QEMU's reads of cached data through bootcache, qemu-storage-daemon and a local file.

Each disk is a private writable overlay on the same image. The client is `qemu-img bench -d 1`, no
process is pinned, and the servers take turns.
"""

import argparse
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

MIB = 2**20
START_TIMEOUT_SECONDS = 120
PEER_NAME = "qemu-storage-daemon"


def run_command(*arguments: object) -> str:
    return subprocess.check_output([str(argument) for argument in arguments], text=True).strip()


def start_server(
    stack: ExitStack, arguments: list[object], log_path: Path, is_ready: Callable[[], bool]
) -> None:
    """Returns when `is_ready()`. The server gets SIGTERM when `stack` closes."""
    with log_path.open("w") as log:
        server = subprocess.Popen([str(word) for word in arguments], stdout=log, stderr=log)
    stack.callback(server.wait)
    stack.callback(server.terminate)
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while not is_ready():
        if server.poll() is not None or time.monotonic() > deadline:
            sys.exit(f"{arguments[0]} did not start:\n{log_path.read_text()}")
        time.sleep(0.1)


def escape_option(path: Path) -> str:
    return str(path).replace(",", ",,")


def create_overlay(path: Path, image_path: Path, aio: str) -> str:
    """Returns the QEMU block options of a new qcow2 overlay on `image_path`."""
    run_command("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", image_path, path)
    return (
        f"driver=qcow2,file.driver=file,file.filename={escape_option(path)},file.aio={aio},"
        f"backing.driver=raw,backing.file.driver=file,backing.file.aio={aio},"
        f"backing.file.filename={escape_option(image_path)}"
    )


def start_bootcache(stack: ExitStack, program: str, directory: Path, image_path: Path) -> list[str]:
    """Returns the arguments with which qemu-img opens the disk, as start_storage_daemon does."""
    config = ["--config", str(directory / "client.toml")]
    start_server(
        stack,
        [program, "cluster", "up", "--hosts", 1, "--directory", directory],
        directory.with_suffix(".log"),
        lambda: subprocess.run([program, "status", *config], capture_output=True).returncode == 0,
    )
    run_command(program, "image", "publish", "golden", image_path, *config)
    options = ["--image", "golden", "--run-directory", directory / "host1/run", *config]
    return ["-f", "raw", run_command(program, "desktop", "create", "pc", *options)]


def start_storage_daemon(stack: ExitStack, directory: Path, block_options: str) -> list[str]:
    socket_path = escape_option(directory / "peer.sock")
    pid_path = directory / "peer.pid"
    start_server(
        stack,
        [PEER_NAME, "--blockdev", f"node-name=disk,{block_options}", "--pidfile", pid_path]
        + ["--nbd-server", f"addr.type=unix,addr.path={socket_path}"]
        + ["--export", "type=nbd,id=disk,node-name=disk,writable=on"],
        directory / "peer.log",
        pid_path.exists,
    )
    return ["--image-opts", f"driver=nbd,server.type=unix,server.path={socket_path},export=disk"]


def measure_read_microseconds(disk: list[str], read_count: int, read_kib: int) -> float:
    options = ["-d", 1, "-s", f"{read_kib}k", "-c", read_count]
    output = run_command("qemu-img", "bench", *options, *disk)
    return float(re.findall(r"completed in ([0-9.]+) seconds", output)[0]) * 1e6 / read_count


def print_results(times_by_name: dict[str, list[float]]) -> None:
    peer_median = statistics.median(times_by_name[PEER_NAME])
    print(f"{'us per read':<22}{'median':>8}{'min':>8}{'max':>8}{'/ peer':>8}")
    for name, times in times_by_name.items():
        median = statistics.median(times)
        ratio = median / peer_median
        print(f"{name:<22}{median:8.1f}{min(times):8.1f}{max(times):8.1f}{ratio:8.2f}")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--bootcache",
        nargs="+",
        default=[str(Path(__file__).resolve().parents[1] / "build/bin/bootcache")],
        metavar="PROGRAM",
        help="one or more builds (default: this tree's)",
    )
    parser.add_argument("--directory", default="/var/tmp", help="default: %(default)s")
    parser.add_argument("--aio", choices=["io_uring", "threads"], default="io_uring")
    for name, default in ("runs", 5), ("reads", 30000), ("read-kib", 16), ("image-mib", 256):
        parser.add_argument(f"--{name}", type=int, default=default, help="default: %(default)s")
    options = parser.parse_args()
    if min(options.runs, options.reads, options.read_kib, options.image_mib) < 1:
        parser.error("--runs, --reads, --read-kib and --image-mib must be positive")
    return options


def main() -> None:
    options = parse_options()
    os.environ["BOOTCACHE_CONFIG"] = os.devnull
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.directory)))
        directory = directory.resolve()
        image_path = directory / "golden.raw"
        image_path.write_bytes(os.urandom(options.image_mib * MIB))
        disks = {}
        for number, program in enumerate(options.bootcache, 1):
            name = "bootcache" if len(options.bootcache) == 1 else f"bootcache@{number}"
            disks[name] = start_bootcache(stack, program, directory / f"site{number}", image_path)
        peer_options = create_overlay(directory / "peer.qcow2", image_path, options.aio)
        disks[PEER_NAME] = start_storage_daemon(stack, directory, peer_options)
        local_options = create_overlay(directory / "local.qcow2", image_path, options.aio)
        disks["local-file"] = ["--image-opts", local_options]

        # Two passes, so that a cache that resists scans keeps the blocks too.
        for disk in disks.values():
            measure_read_microseconds(disk, 2 * options.image_mib, read_kib=1024)
        times_by_name: dict[str, list[float]] = {name: [] for name in disks}
        for _ in range(options.runs):
            for name, disk in disks.items():
                times = times_by_name[name]
                times.append(measure_read_microseconds(disk, options.reads, options.read_kib))
    print_results(times_by_name)


if __name__ == "__main__":
    main()
