"""Checks a record against every promise. It uses nothing but the record."""

import dataclasses
from pathlib import Path

from .array_checker import check_array_reads
from .coverage import summarize_coverage
from .desktop_checker import check_desktop
from .domain_checker import DomainChecker
from .failover_checker import MAX_FAILOVER_SECONDS, check_failover_latency
from .file_checker import check_file_reader, check_operator_pins
from .history import History, lacks_majority
from .lab_checker import LabChecker
from .link_checker import check_link_traffic
from .ownership import RECOVERY_SECONDS
from .probe_checker import check_boot_latency
from .record import (ARRAY_FILE, COVERAGE_FILE, DESKTOP_SUFFIX, DOMAIN_SUFFIX, FILE_SUFFIX,
                     LAB_SUFFIX, LINK_FILE, RESOURCES_FILE, read_events)
from .report import Report
from .resources import check_resources, check_rss_limit

# These depend on running daemons or on the current version, so they may exit with code 1.
REFUSABLE_COMMANDS = ("remove", "remove_pending", "replace", "warm", "rollback")


@dataclasses.dataclass(frozen=True)
class CheckerOptions:
    record_directory: Path
    clock_error: float = 0.0
    allow_eviction: bool = False
    max_failover_latency: float = MAX_FAILOVER_SECONDS


def check_record(options: CheckerOptions) -> Report:
    """Check the record in --record-directory, whose clocks differ by at most --clock-error."""
    directory = options.record_directory
    desktop_paths = sorted(directory.glob(f"*{DESKTOP_SUFFIX}"))
    if not desktop_paths or not (directory / ARRAY_FILE).exists():
        raise FileNotFoundError(f"{directory} lacks *{DESKTOP_SUFFIX} or {ARRAY_FILE}")
    history = History(directory)
    report = Report()
    check_history(history, report)
    for path in desktop_paths:
        check_desktop(path, history, report, options.clock_error)
        check_failover_latency(path, history, report, options.max_failover_latency)
        check_boot_latency(path, history, report, options.max_failover_latency)
    for path in sorted(directory.glob(f"*{FILE_SUFFIX}")):
        check_file_reader(path, history, report, options.clock_error, options.max_failover_latency)
    check_operator_pins(history, report)
    check_link_traffic(read_events(directory / LINK_FILE), history, report)
    for suffix in (LAB_SUFFIX, DOMAIN_SUFFIX):
        for path in sorted(directory.glob(f"*{suffix}")):
            check_marker_desktop(path, history, report, options.clock_error)
    check_array_reads(read_events(directory / ARRAY_FILE), history, report, options.allow_eviction)
    check_resources(read_events(directory / RESOURCES_FILE), report)
    check_rss_limit(read_events(directory / RESOURCES_FILE), report)
    summarize_coverage(read_events(directory / COVERAGE_FILE), report)
    return report


def check_marker_desktop(path: Path, history: History, report: Report, clock_error: float) -> None:
    checker: LabChecker | DomainChecker
    for event in read_events(path):
        if event["kind"] == "failure":
            report.add_violation("P5", event["time"], f"{path.name}: {event['message']}")
        elif event["kind"] == "create" and path.name.endswith(LAB_SUFFIX):
            checker = LabChecker(event, history, report, clock_error)
        elif event["kind"] == "create":
            checker = DomainChecker(event, history, report, clock_error)
        else:
            checker.check_event(event)


def check_history(history: History, report: Report) -> None:
    for command in history.commands:
        kind, exit_code = command["kind"], command["exit_code"]
        report.statistics[f"command {kind}, exit code {exit_code}"] += 1
        if lacks_majority(command):
            if not (history.has_outage_boots and history.may_lack_majority(
                    {fault["kind"] for fault in history.faults},
                    command["start_time"] - RECOVERY_SECONDS, command["time"])):
                report.add_violation("D13", command["time"], f"a majority had no fault: {command}")
        elif exit_code != 0 and not (exit_code == 1 and kind in REFUSABLE_COMMANDS):
            report.add_violation("D5", command["time"], f"command failed: {command}")
    for fault in history.faults:
        report.statistics[f"fault {fault['kind']}"] += 1
        if "linked_overlay_count" in fault:
            report.statistics["overlays linked to a journal at a power loss"] += (
                fault["linked_overlay_count"])
        if fault["kind"] == "unexpected_exit":
            report.add_violation("D6", fault["time"], f"daemon exited: {fault}")
