"""Samples the resource use of daemons, and checks that it does not grow."""

import contextlib
import os
import re
import statistics
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from .record import Event
from .report import Report

MIN_LIFETIME_SECONDS = 600
RELATIVE_TOLERANCE = 0.1
# Overlays grow and shrink with the boots, so disk use varies the most.
ABSOLUTE_TOLERANCES = {"rss_kib": 4096, "descriptors": 8, "threads": 4, "disk_kib": 32768}


def measure_disk_kib(directory: Path) -> int:
    sector_count = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                sector_count += Path(parent, name).stat().st_blocks
    return sector_count // 2


def measure_process(pid: int) -> dict[str, int]:
    """Raise OSError or KeyError if the process has exited. The RSS excludes guest memory."""
    status = dict(re.findall(r"^(\w+):\s+(\d+)", Path(f"/proc/{pid}/status").read_text(), re.M))
    return {
        "rss_kib": int(status["RssAnon"]) + int(status["RssFile"]),
        "anonymous_rss_kib": int(status["RssAnon"]),
        "descriptors": len(os.listdir(f"/proc/{pid}/fd")),
        "threads": int(status["Threads"]),
    }


def compute_rss_limit_kib(arguments: list[object]) -> int:
    """Return the documented RSS limit of a daemon whose last --memory is in MiB or GiB."""
    count, unit = re.findall(r"--memory (\d+)(\S*)", " ".join(map(str, arguments)))[-1]
    return int(1.05 * int(count) * {"MiB": 1 << 10, "GiB": 1 << 20}[unit]) + (64 << 10)


def check_rss_limit(samples: Iterable[Event], report: Report) -> None:
    for sample in samples:
        if limit_kib := sample.get("rss_limit_kib"):
            report.update_maximum("max RSS in % of its limit", 100 * sample["rss_kib"] // limit_kib)
            if sample["rss_kib"] > limit_kib:
                report.add_violation("D8", sample["time"], f"RSS exceeds its limit: {sample}")


def check_resources(all_samples: Iterable[Event], report: Report) -> None:
    """Compare the medians of the second and the last quarter of each long-lived process."""
    samples_by_process = defaultdict(list)
    for sample in all_samples:
        samples_by_process[sample["name"], sample.get("pid")].append(sample)
    for (name, _), samples in samples_by_process.items():
        if samples[-1]["time"] - samples[0]["time"] < MIN_LIFETIME_SECONDS:
            continue
        quarter_length = len(samples) // 4
        for resource in ABSOLUTE_TOLERANCES.keys() & samples[0].keys():
            values = [sample[resource] for sample in samples]
            early = statistics.median_low(values[quarter_length:2 * quarter_length])
            late = statistics.median_low(values[-quarter_length:])
            report.statistics[f"resource {name} {resource}, quarter 2"] = early
            report.statistics[f"resource {name} {resource}, quarter 4"] = late
            if late > early * (1 + RELATIVE_TOLERANCE) + ABSOLUTE_TOLERANCES[resource]:
                report.add_violation("D7", samples[-1]["time"],
                                     f"{name}: {resource} grew from {early} to {late}")
