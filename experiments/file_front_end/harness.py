"""Process, mount and statistics helpers. README.md lists the environment variables."""

import ctypes
import json
import os
import statistics
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

WORK_DIRECTORY = Path(os.environ["WORK_DIRECTORY"])
MEMORY_DIRECTORY = Path(os.environ["MEMORY_DIRECTORY"])
BUILD_DIRECTORY = WORK_DIRECTORY / "build"
IMAGE_NAME = "gnome@1.raw"
IMAGE_PATH = WORK_DIRECTORY / "images" / IMAGE_NAME
TRACE_PATH = WORK_DIRECTORY / "boot.csv"


class Mount(NamedTuple):
    pid: int  # Of image_server's parent process.
    mount_point: Path
    image_path: Path
    log_path: Path


def run_command(*arguments: object, timeout_seconds: float = 300) -> str:
    words = [str(argument) for argument in arguments]
    return subprocess.check_output(words, text=True, timeout=timeout_seconds).strip()


def try_command(*arguments: object) -> str:
    """Returns the exit status and the output on one line."""
    result = subprocess.run(
        [str(word) for word in arguments], capture_output=True, text=True, timeout=120
    )
    return f"exit={result.returncode} " + " ".join((result.stdout + result.stderr).split())


def wait_until(predicate: Callable[[], bool], timeout_seconds: float = 60) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"predicate still false after {timeout_seconds} s")
        time.sleep(0.01)


@contextmanager
def start_process(*arguments: object, **popen_options: Any) -> Iterator[subprocess.Popen[bytes]]:
    process = subprocess.Popen([str(argument) for argument in arguments], **popen_options)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def get_child_pids(pid: int) -> list[int]:
    return [
        int(child)
        for path in Path(f"/proc/{pid}/task").glob("*/children")
        for child in path.read_text().split()
    ]


def get_cpu_seconds(pids: list[int]) -> float:
    """Returns the CPU time of `pids`, including their exited threads."""
    total_seconds = 0.0
    for pid in pids:
        clock_id = ctypes.c_int()
        ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock_id))
        total_seconds += time.clock_gettime(clock_id.value)
    return total_seconds


@contextmanager
def mount_images(
    name: str, *options: str, image_directory: Path = IMAGE_PATH.parent
) -> Iterator[Mount]:
    mount_point = WORK_DIRECTORY / "mounts" / name
    mount_point.mkdir(parents=True, exist_ok=True)
    log_path = mount_point.with_suffix(f".{os.getpid()}.log")
    arguments = [BUILD_DIRECTORY / "image_server", image_directory, mount_point, *options]
    with log_path.open("w") as log, start_process(*arguments, stdout=log) as server:
        marker = "stored" if any(option.startswith("--store=") for option in options) else "worker"
        wait_until(lambda: marker in log_path.read_text())
        try:
            yield Mount(server.pid, mount_point, mount_point / IMAGE_NAME, log_path)
        finally:
            subprocess.run(["umount", "--force", "--lazy", "--no-canonicalize", mount_point])
            log_path.unlink()


def replay_trace(*arguments: object, trace_path: Path = TRACE_PATH) -> Any:
    return json.loads(run_command(BUILD_DIRECTORY / "replay", trace_path, *arguments))


def create_overlay(path: Path, backing_path: object) -> None:
    run_command("qemu-img", "create", "-q", "-f", "qcow2", "-F", "raw", "-b", backing_path, path)


def compare_variants(
    measure_variant: Callable[[str], dict[str, float]],
    variant_names: Collection[str],
    run_count: int = 3,
) -> None:
    """Alternates the variants, and prints the median and range of each figure."""
    samples: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for _ in range(run_count):
        for name in variant_names:
            for figure, value in measure_variant(name).items():
                samples[name][figure].append(value)
    for name, figures in samples.items():
        cells = [
            f"{figure}={statistics.median(values):.4g} ({min(values):.4g}-{max(values):.4g})"
            for figure, values in figures.items()
        ]
        print(f"{name:36}", *cells, sep="  ", flush=True)
