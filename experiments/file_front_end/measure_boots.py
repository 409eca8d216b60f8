#!/usr/bin/python3
"""Replays a warm boot into a virtio queue of qemu-storage-daemon or of bootcache.

A variant is SOURCE[,AIO[,CACHE[,CLUSTER]]]:
  SOURCE   raw (no overlay, reads only), local, fuse, direct (FOPEN_DIRECT_IO), relay,
           passthrough, nbd, vhost-user, or nbd-base (a qcow2 overlay on bootcache's NBD export)
  AIO      threads, io_uring or native
  CACHE    writeback, none, or mixed (O_DIRECT on the overlay only)
  CLUSTER  64k, 4k, or extended (128 KiB clusters with 4 KiB subclusters)
"""

import argparse
import json
import os
import re
import shlex
import shutil
import subprocess
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

from harness import (
    IMAGE_PATH,
    MEMORY_DIRECTORY,
    WORK_DIRECTORY,
    compare_variants,
    get_child_pids,
    get_cpu_seconds,
    mount_images,
    replay_trace,
    run_command,
    start_process,
    try_command,
    wait_until,
)

CLUSTER_OPTIONS = {
    "64k": "cluster_size=64k",
    "4k": "cluster_size=4k",
    "extended": "cluster_size=128k,extended_l2=on",
}
FUSE_OPTIONS: dict[str, list[str]] = {
    "fuse": [],
    "direct": ["--observe-opens=1000000"],
    "relay": ["--relay"],
    "passthrough": ["--passthrough"],
}
BOOTCACHE_SOURCES = {"nbd", "nbd-base", "vhost-user"}
parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("variants", nargs="+")
parser.add_argument("--boots", type=int, default=1)
parser.add_argument("--runs", type=int, default=3)
parser.add_argument(
    "--on-disk", action="store_true", help="keep overlays in WORK_DIRECTORY instead of tmpfs"
)
parser.add_argument(
    "--count-syncs", action="store_true", help="run the daemon under strace; needs aio=threads"
)
parser.add_argument("--daemon", default="qemu-storage-daemon", type=shlex.split)
parser.add_argument("--replay", default="", type=str.split, help="options for replay")
options = parser.parse_args()
directory = (WORK_DIRECTORY if options.on_disk else MEMORY_DIRECTORY) / f"run{os.getpid()}"
bootcache_options = ["--config", directory / "site/client.toml"]
agent_options = [*bootcache_options, "--run-directory", directory / "site/host1/run"]
image_paths = {"raw": IMAGE_PATH, "local": IMAGE_PATH}
server_pids: dict[str, list[int]] = defaultdict(list)


def start_bootcache(stack: ExitStack) -> None:
    cluster = stack.enter_context(
        start_process(
            "bootcache",
            "cluster",
            "up",
            "--hosts",
            1,
            "--memory",
            "2GiB",
            "--disk",
            0,
            "--directory",
            directory / "site",
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
    )
    wait_until(lambda: try_command("bootcache", "status", *bootcache_options).startswith("exit=0"))
    run_command(
        "bootcache", "image", "publish", "gnome", IMAGE_PATH, "--no-copy", *bootcache_options
    )
    server_pids.update(dict.fromkeys(BOOTCACHE_SOURCES, get_child_pids(cluster.pid)))


def start_disk(
    stack: ExitStack,
    index: int,
    source: str,
    aio: str = "threads",
    cache: str = "writeback",
    cluster: str = "64k",
) -> tuple[str | Path, int | None]:
    """Returns the disk's vhost-user socket, and the PID of its qemu-storage-daemon or None."""

    def describe_file(
        driver: str, path: Path, is_direct: bool, **extra: object
    ) -> dict[str, object]:
        file = {
            "driver": "file",
            "filename": str(path),
            "cache": {"direct": is_direct},
            "aio": "threads" if aio == "native" and not is_direct else aio,
        }
        return {"driver": driver, "file": file, **extra}

    if source in BOOTCACHE_SOURCES:
        desktop_id = f"pc{time.monotonic_ns()}"
        address = run_command(
            "bootcache",
            "desktop",
            "create",
            desktop_id,
            "--image",
            "gnome",
            "--frontend",
            source.removesuffix("-base"),
            *agent_options,
        )
        stack.callback(
            try_command, "bootcache", "desktop", "delete", desktop_id, "--force", *agent_options
        )
        if source == "vhost-user":
            return address, None
        node: dict[str, object] = {
            "driver": "nbd",
            "server": {"type": "unix", "path": address.split("socket=")[1]},
        }
    else:
        node = describe_file("raw", image_paths[source], cache == "none", **{"read-only": True})
    if source not in ("raw", "nbd"):
        overlay_path = directory / f"{index}.qcow2"
        run_command(
            "qemu-img",
            "create",
            "-q",
            "-f",
            "qcow2",
            "-o",
            CLUSTER_OPTIONS[cluster],
            overlay_path,
            "40G",
        )
        stack.callback(overlay_path.unlink)
        node = describe_file("qcow2", overlay_path, cache != "writeback", backing=node)
    socket_path, pid_path = directory / f"{index}.sock", directory / f"{index}.pid"
    export = (
        f"type=vhost-user-blk,id=disk,node-name=disk,addr.type=unix,addr.path={socket_path},"
        f"writable={'off' if source == 'raw' else 'on'}"
    )
    daemon = stack.enter_context(
        start_process(
            *options.daemon,
            "--blockdev",
            json.dumps({"node-name": "disk", **node}),
            "--export",
            export,
            "--pidfile",
            pid_path,
        )
    )
    wait_until(pid_path.exists)
    return socket_path, daemon.pid


def measure_variant(
    name: str, boot_count: int = options.boots, replay_options: list[str] = options.replay
) -> dict[str, float]:
    source = name.split(",")[0]
    with ExitStack() as stack:
        disks = [start_disk(stack, index, *name.split(",")) for index in range(boot_count)]
        pids = server_pids[source] + [pid for _, pid in disks if pid]
        with ExitStack() as tracer_stack:
            if options.count_syncs:
                tracer_stack.enter_context(
                    start_process(
                        "strace",
                        "-qf",
                        "-e",
                        "trace=fsync,fdatasync",
                        "-o",
                        directory / "syncs",
                        *[f"-p{pid}" for pid in pids],
                    )
                )
                time.sleep(0.5)
            start_cpu_seconds = get_cpu_seconds(pids)
            result = replay_trace(
                *[path for path, _ in disks],
                *replay_options,
                *["--skip-writes"] * (source == "raw"),
            )
            cpu_seconds = get_cpu_seconds(pids) - start_cpu_seconds + result["client_cpu_s"]
        assert result["errors"] == result["wrong_reads"] == 0, f"variant {name}: {result}"
        figures = {
            figure: result[figure] for figure in ("read_us", "write_us", "flush_us", "wait_s")
        }
        figures["cpu_s_per_gib"] = cpu_seconds / result["read_gib"]
        if options.count_syncs:
            figures["syncs"] = len(re.findall(r"sync\(", (directory / "syncs").read_text()))
        if (directory / "0.qcow2").exists():
            figures["overlay_mb"] = (directory / "0.qcow2").stat().st_blocks * 512 / 1e6
    return figures


with ExitStack() as stack:
    directory.mkdir()
    stack.callback(shutil.rmtree, directory)
    sources = {name.split(",")[0] for name in options.variants}
    if sources & BOOTCACHE_SOURCES:
        start_bootcache(stack)
    for source in sources & FUSE_OPTIONS.keys():
        image_directory = (
            MEMORY_DIRECTORY if source == "passthrough" else WORK_DIRECTORY
        ) / "images"
        server_options = [f"--threads={min(options.boots, 4)}", *FUSE_OPTIONS[source]]
        server = stack.enter_context(
            mount_images(source, *server_options, image_directory=image_directory)
        )
        image_paths[source], server_pids[source] = server.image_path, get_child_pids(server.pid)
    for source in sources:  # Warms each cache, and verifies every byte.
        measure_variant(source, 1, ["--verify"])
        measure_variant(source, 1, [])
    compare_variants(measure_variant, options.variants, options.runs)
