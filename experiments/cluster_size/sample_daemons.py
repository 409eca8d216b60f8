#!/usr/bin/python3
"""Runs a command, and periodically prints the resource use of the daemons that it starts.

Usage: sample_daemons.py COMMAND [ARGUMENT...]
"""

import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

INTERVAL_SECONDS = 10
CLOCK_TICKS_PER_SECOND = 100


@dataclass
class Sample:
    role: str
    cpu_seconds: float
    thread_count: int
    descriptor_count: int
    rss_mib: float


def read_sample(process_directory: Path) -> Sample:
    fields = (process_directory / "stat").read_text().rpartition(")")[2].split()
    return Sample(
        role=(process_directory / "cmdline").read_text().split("\0")[1],
        cpu_seconds=(int(fields[11]) + int(fields[12])) / CLOCK_TICKS_PER_SECOND,
        thread_count=int(fields[17]),
        descriptor_count=len(list((process_directory / "fd").iterdir())),
        rss_mib=int(fields[21]) / 256,
    )


def sample_children(parent_pid: int) -> list[Sample]:
    listing = subprocess.run(["pgrep", "-P", str(parent_pid)], capture_output=True, text=True)
    samples = []
    for pid in listing.stdout.split():
        try:
            samples.append(read_sample(Path("/proc", pid)))
        except (OSError, IndexError):
            continue  # The process has exited.
    return samples


def format_samples(samples: list[Sample]) -> str:
    return (
        f"{len(samples)} x {samples[0].role}: {sum(s.cpu_seconds for s in samples):.1f} CPU s;"
        f" at most {max(s.thread_count for s in samples)} threads,"
        f" {max(s.descriptor_count for s in samples)} descriptors,"
        f" {max(s.rss_mib for s in samples):.1f} MiB"
    )


def main() -> int:
    start_time = time.monotonic()
    with subprocess.Popen(sys.argv[1:]) as command:
        while command.poll() is None:
            samples = sample_children(command.pid)
            for role in ("agent", "node"):
                if role_samples := [sample for sample in samples if sample.role == role]:
                    elapsed_seconds = time.monotonic() - start_time
                    print(f"{elapsed_seconds:4.0f} s  {format_samples(role_samples)}", flush=True)
            time.sleep(INTERVAL_SECONDS)
    return command.returncode


if __name__ == "__main__":
    sys.exit(main())
