"""Checks the record of a host's image files (P1, P3, P5, D9), and that pins hold (D14)."""

import errno
import math
import zlib
from pathlib import Path

from .content import Revision
from .desktop_checker import READ_ERROR_FAULTS
from .disk_model import DiskModel
from .failover_checker import check_read_latency
from .file_reader import parse_version
from .history import History
from .record import Event, Request, read_events
from .report import Report


class FileChecker:
    """Checks the events that follow the event `select`, up to the next one."""

    def __init__(self, agent: str, select: Event, history: History, report: Report,
                 clock_error: float) -> None:
        self._agent = agent
        self._select = select
        self._history = history
        self._report = report
        self._clock_error = clock_error
        self._version = parse_version(select["file"])
        self._revision = history.revisions_by_version.get(
            self._version, history.revisions_by_digest.get(Path(select["file"]).stem.split("-")[1]))
        # Since when the version has had a pin, and an open file; infinite without one.
        self._pin_time = math.inf if select["method"] == "path" else select["start_time"]
        self._open_time = math.inf
        self._check_selection(select)

    def check_event(self, event: Event, max_latency: float) -> None:
        if event["kind"] == "restart":
            self._open_time = math.inf
        if self._history.has_fault(("empty_disk",), self._agent, self._pin_time, event["time"]):
            self._pin_time = math.inf
        if event["kind"] == "open":
            self._open_time = event["start_time"]
            self._pin_time = min(self._pin_time, self._open_time)
        self._check_removals(event)
        match event["kind"]:
            case "open" if self._revision and event["size"] != self._revision.get_size():
                self._add_violation("P1", event, f"wrong size for {self._revision}")
            case "open_error" if not self._may_fail_open(event):
                self._add_violation("P5", event, "an open failed")
            case "read" if self._revision:
                self._check_read(self._revision, event, max_latency)
            case "read_error" if not self._history.has_fault(
                    READ_ERROR_FAULTS, self._agent, event["start_time"], event["time"]):
                self._add_violation("P5", event, "a read failed")
            case "close":
                self._open_time = math.inf
            case "unpin":
                self._pin_time = math.inf

    def _add_violation(self, promise: str, event: Event, message: str) -> None:
        self._report.add_violation(promise, event["time"],
                                   f"file {self._version} of {self._agent}: {message}: {event}")

    def _may_fail_open(self, event: Event) -> bool:
        # An agent that stops with no open file unmounts.
        if self._history.has_fault(("stop",), self._agent, event["start_time"], event["time"]):
            self._report.statistics["file opens that a stopped agent failed"] += 1
            return event["errno"] in (errno.ENOENT, errno.ECONNABORTED, errno.ENOTCONN)
        return bool(self._pin_time == math.inf and event["errno"] == errno.ENOENT)

    def _check_selection(self, select: Event) -> None:
        if select["requested_version"]:
            is_expected = self._version == (select["image"], select["requested_version"])
        else:
            is_expected = self._revision in self._history.list_current_revisions(
                select["image"], select["start_time"] - self._clock_error,
                select["time"] + self._clock_error)
        if not (is_expected and self._revision):
            self._add_violation("P3", select, "neither the requested nor the current version")

    def _check_removals(self, event: Event) -> None:
        start_time = min(self._pin_time, self._open_time) + self._clock_error
        if self._history.has_version_removal(self._version, start_time,
                                             event["time"] - self._clock_error):
            self._add_violation("D14", event, "it was removed while it was pinned or open")
            self._pin_time = self._open_time = math.inf

    def _check_read(self, revision: Revision, event: Event, max_latency: float) -> None:
        length = min(event["length"], revision.get_size() - event["offset"])
        expected = DiskModel(revision).read_range(Request("read", event["offset"], length))
        self._report.statistics["file bytes compared"] += length
        if event["checksum"] != zlib.crc32(expected):
            self._add_violation("P1", event, f"wrong bytes of {revision}")
        if self._history.has_restart(self._agent, self._open_time, event["time"]):
            self._report.statistics["file reads after a restart since the open"] += 1
        check_read_latency(self._agent, event["start_time"], event["time"], self._history,
                           self._report, max_latency)


def check_file_reader(
    path: Path, history: History, report: Report, clock_error: float, max_latency: float
) -> None:
    checker = None
    for event in read_events(path):
        report.statistics[f"file {event.get('method', event['kind'])} events"] += 1
        if event["kind"] == "restart":
            agent = f"{event['host']}/agent"
        if event["kind"] == "failure" or event.get("exit_code", 1) != 1:
            report.add_violation("P5", event["time"], f"{path.name}: {event}")
        elif event["kind"] == "select":
            checker = FileChecker(agent, event, history, report, clock_error)
        elif checker:
            checker.check_event(event, max_latency)


def check_operator_pins(history: History, report: Report) -> None:
    for pin in history.list_successful_commands("pin"):
        end_time = min((unpin["start_time"] for unpin in history.commands
                        if unpin["kind"] == "unpin" and unpin["holder"] == pin["holder"]
                        and unpin["time"] > pin["time"]), default=math.inf)
        image, version = pin["version"]
        if history.has_version_removal((image, version), pin["time"], end_time):
            report.add_violation("D14", pin["time"], f"a pinned version was removed: {pin}")
