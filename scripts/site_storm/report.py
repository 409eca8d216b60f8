"""Merges the files that were collected from all machines."""

import argparse
import gzip
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from series import Step

MERGE_PROCESS_COUNT = 4
MAX_START_DELAY_MS = 1000
COLUMNS = ["Hosts", "Mean", "p50", "p90", "p99", "Last", "I/O wait p99", "Slowest request",
           "Flush p50, ms", "Steal, cores", "Array reads / floor", "Blocks read twice",
           "Background p99, ms"]
HEADER = f"| Step | {' | '.join(COLUMNS)} | Verification |\n|---|{'--:|' * len(COLUMNS)}---|"


def list_files(options: argparse.Namespace, pattern: str) -> list[Path]:
    """A file that was collected twice counts once."""
    paths = (path for directory in options.input_directory for path in directory.rglob(pattern))
    return list({path.name: path for path in paths}.values())


def unpack_results(options: argparse.Namespace, step: Step, directory: str) -> list[Path]:
    paths = []
    for archive in list_files(options, f"{step.name}.*.json.gz"):
        paths.append(Path(directory, archive.stem))
        paths[-1].write_bytes(gzip.decompress(archive.read_bytes()))
    return paths


def format_empty_row(step: Step, note: str) -> str:
    return f"| {step.name} |{' |' * len(COLUMNS)} {note} |"


def format_figures(summary: dict[str, Any]) -> list[str]:
    """Return the cells of COLUMNS from the second on."""
    io_waits = [f"{name} {site['io_wait_s']['p99']:.2f}" for name, site in summary["sites"].items()]
    slowest_request_seconds = max(summary[f"{kind}_latency_s"]["max"]
                                  for kind in ("read", "write", "flush", "bulk"))
    cells = [*(summary["boot_time_s"][key] for key in ("mean", "p50", "p90", "p99", "max")),
             ", ".join(io_waits) or summary["io_wait_s"]["p99"], slowest_request_seconds,
             1e3 * summary["flush_latency_s"]["p50"], summary["stolen_cores"]["mean"],
             summary["array"]["reads_per_floor"], summary["array"]["blocks_read_twice"],
             1e3 * summary["background_latency_s"]["p99"]]
    return [f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in cells]


def merge_step(options: argparse.Namespace, steps: list[Step], step: Step) -> str:
    """Write the step's tables and results, beside the nearest limit. Return its summary row."""
    limits = [other for other in steps if other.state == "limit" and step.state != "limit"
              and other.workload_arguments == step.workload_arguments]
    stem = options.output_directory / step.name
    results_path = Path(f"{stem}.json")
    results_path.unlink(missing_ok=True)
    with tempfile.TemporaryDirectory() as directory:
        arguments: list[str | Path] = [*unpack_results(options, step, directory)]
        if not arguments:
            return format_empty_row(step, "No results")
        for limit in sorted(limits, key=lambda other: abs(other.number - step.number)):
            if limit_paths := unpack_results(options, limit, directory):
                arguments += ["--limit", *limit_paths]
                break
        arguments += [argument for argument in options.workload_argument
                      if argument.startswith("--traces-directory=")]
        for fault in step.faults:
            for unix_time in (fault.start_time, fault.end_time):
                arguments += ["--action", fault.name, str(unix_time - step.start_time)]
        with open(f"{stem}.txt", "wb") as text:
            subprocess.run([options.bench, "merge", *arguments, "--output", results_path,
                            "--table", f"{stem}.md"], stdout=text, stderr=text)
    if not results_path.exists():
        return format_empty_row(step, f"See {stem}.txt")
    results = json.loads(results_path.read_text())
    summary = results["summary"]
    notes = ["passed"]
    if not summary["is_correct"]:
        notes = [f"FAILED, here or in the limit: {sum(summary['errors'].values())} errors, "
                 f"{summary['incomplete_desktops']} incomplete boots"]
    # A machine's first sample lasts until its replay began.
    late_count = sum(sample["duration_ms"] > MAX_START_DELAY_MS
                     for machine in results["replay"]["machines"]
                     for sample in machine["samples"][:1])
    notes += [f"{late_count} hosts started late"] if late_count else []
    for path in sorted(list_files(options, f"{step.name}.*.notes.gz")):
        notes += gzip.decompress(path.read_bytes()).decode().splitlines()
    cells = [step.name, str(len(results["replay"]["machines"])), *format_figures(summary),
             "; ".join(dict.fromkeys(notes))]
    return f"| {' | '.join(cells)} |"


def write_reports(options: argparse.Namespace, steps: list[Step]) -> None:
    options.output_directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(MERGE_PROCESS_COUNT) as pool:
        rows = pool.map(lambda step: merge_step(options, steps, step), steps)
    summary = "\n".join([HEADER, *rows, ""])
    (options.output_directory / "summary.md").write_text(summary)
    print(summary, end="")
