#!/usr/bin/python3
"""Prints how QEMU opens and uses the mounted image, and kills the worker while QEMU reads."""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time

from harness import (
    BUILD_DIRECTORY,
    IMAGE_PATH,
    WORK_DIRECTORY,
    create_overlay,
    get_child_pids,
    mount_images,
    replay_trace,
    run_command,
    start_process,
    try_command,
    wait_until,
)

directory = WORK_DIRECTORY / f"qemu{os.getpid()}"
directory.mkdir(exist_ok=True)
overlay_path = directory / "pc.qcow2"


def open_drive(drive_options: str) -> str:
    result = subprocess.run(
        [
            "qemu-system-x86_64",
            "-S",
            "-nodefaults",
            "-display",
            "none",
            "-monitor",
            "stdio",
            "-drive",
            f"file={overlay_path},if=virtio,{drive_options}",
        ],
        input="quit\n",
        capture_output=True,
        text=True,
    )
    return f"exit={result.returncode} {result.stderr.strip()}"


def test_open() -> None:
    with mount_images("qemu", "--log") as server:
        json_name = "json:" + json.dumps(
            {
                "file": {
                    "driver": "file",
                    "filename": str(server.image_path),
                    "cache": {"direct": False},
                }
            }
        )
        for backing_path, drive_options in [
            (server.image_path, "cache=writeback"),
            (server.image_path, "cache=none"),
            (server.image_path, "cache=none,backing.cache.direct=off"),
            (json_name, "cache=none,aio=io_uring"),
            (json_name, "cache=none,aio=native"),
        ]:
            create_overlay(overlay_path, backing_path)
            print(
                f"backing {str(backing_path)[:5]} {drive_options}:",
                open_drive(drive_options),
                re.findall(r"^open .* (direct=.)", server.log_path.read_text(), re.M)[-1],
            )
        link_path = directory / "current.raw"
        link_path.unlink(missing_ok=True)
        link_path.symlink_to(server.image_path)
        create_overlay(overlay_path, link_path)
        print(
            "backing name through a symbolic link:",
            json.loads(run_command("qemu-img", "info", "--output=json", overlay_path))[
                "backing-filename"
            ],
        )
        print("commit into the image:", try_command("qemu-img", "commit", overlay_path))
        commands: list[list[object]] = [
            ["touch", link_path],
            ["chown", "1", link_path],
            ["ln", server.image_path, directory / "hard"],
            ["ls", "-l", server.mount_point],
        ]
        for command in commands:
            print(f"{command[0]}:", try_command(*command))
    variants: list[list[str]] = [["--reject-direct"], ["--no-allow-other"], ["--no-lseek"], []]
    for options in variants:
        with mount_images("qemu", *options) as server:
            create_overlay(overlay_path, server.image_path)
            extents = json.loads(run_command("qemu-img", "map", "--output=json", overlay_path))
            data_bytes = sum(extent["length"] for extent in extents if extent["data"])
            print(
                options,
                "cache=none:",
                open_drive("cache=none"),
                "| as another user:",
                try_command(
                    "setpriv",
                    "--reuid=65534",
                    "--regid=65534",
                    "--clear-groups",
                    "test",
                    "-r",
                    server.image_path,
                ),
                f"| data_mib={data_bytes >> 20}",
            )
    print(
        "libfuse:", try_command(BUILD_DIRECTORY / "libfuse_resume", WORK_DIRECTORY / "mounts/qemu")
    )


def test_stall() -> None:
    modes = [
        ("writeback", "threads"),
        ("writeback", "io_uring"),
        ("none", "threads"),
        ("none", "io_uring"),
        ("none", "native"),
    ]
    for cache, aio in modes:
        for option in (
            "--max-background=1024",
            "--max-background=12",
            "--observe-opens=9",
        ):  # The kernel's default is 12.
            with mount_images("qemu", "--threads=32", "--miss-delay-us=1000000", option) as server:
                create_overlay(overlay_path, IMAGE_PATH)
                run_command("qemu-io", "-c", "write 0 64k", overlay_path)
                run_command(
                    "qemu-img", "rebase", "-u", "-F", "raw", "-b", server.image_path, overlay_path
                )
                commands = [
                    word for index in range(1, 17) for word in ("-c", f"aio_read -q {index}G 4k")
                ]
                with start_process(
                    "stdbuf",
                    "-oL",
                    "qemu-io",
                    "-t",
                    cache,
                    "-i",
                    aio,
                    *commands,
                    "-c",
                    "read 0 4k",
                    "-c",
                    "aio_flush",
                    overlay_path,
                    stdout=subprocess.PIPE,
                ) as client:
                    start_time = time.monotonic()
                    assert client.stdout
                    client.stdout.readline()
                    read_seconds = time.monotonic() - start_time
                    time.sleep(0.2)
                    client.kill()
                    client.wait()
                    print(
                        f"cache={cache} aio={aio} {option}: "
                        "an overlay read behind 16 misses of 1 s "
                        f"took {read_seconds:.2f} s; "
                        f"SIGKILL took {time.monotonic() - start_time - read_seconds - 0.2:.2f} s",
                        flush=True,
                    )


def test_kill() -> None:
    variants = [
        ("off", "--recovery=slots"),
        ("on", "--recovery=slots"),
        ("on", "--recovery=resend"),
        ("on", "--recovery=slots --prefault"),
        ("on", "--recovery=resend --prefault"),
        ("off", "--recovery=slots --prefault --observe-opens=1000000"),
    ]
    for is_direct, options in variants * 3:
        with mount_images("qemu", "--threads=4", "--miss-delay-us=200", *options.split()) as server:
            create_overlay(overlay_path, server.image_path)
            socket_path, pid_path = directory / "disk.sock", directory / "daemon.pid"
            node = (
                f"node-name=disk,driver=qcow2,file.driver=file,file.filename={overlay_path},"
                f"file.aio=io_uring,cache.direct={is_direct}"
            )
            export = (
                f"type=vhost-user-blk,id=disk,node-name=disk,writable=on,"
                f"addr.type=unix,addr.path={socket_path}"
            )
            with start_process(
                "qemu-storage-daemon", "--blockdev", node, "--export", export, "--pidfile", pid_path
            ):
                wait_until(pid_path.exists)
                results: list[dict[str, float]] = []
                reader = threading.Thread(
                    target=lambda: results.append(replay_trace(socket_path, "--verify"))
                )
                reader.start()
                while reader.is_alive():
                    time.sleep(random.uniform(0.01, 0.03))
                    for pid in get_child_pids(server.pid):
                        os.kill(pid, signal.SIGKILL)
            print(
                f"direct={is_direct} {options} "
                f"kills={server.log_path.read_text().count('worker') - 1}",
                {
                    name: results[0][name]
                    for name in ("reads", "errors", "wrong_reads", "longest_read_ms")
                },
                flush=True,
            )


for test in test_open, test_stall, test_kill:
    if not sys.argv[1:] or test.__name__ in sys.argv[1:]:
        test()
shutil.rmtree(directory)
