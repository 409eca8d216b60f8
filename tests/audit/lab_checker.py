"""Checks that each order resets a lab desktop exactly once, and never during a session."""

import math

from .content import Revision
from .desktop_checker import WRITE_ERROR_FAULTS
from .history import RESTART_FAULTS, History
from .marker_client import compute_clean_checksum, compute_marker_checksum
from .record import Event
from .report import Report

# An open that has waited this long for the catalog leaves an order pending.
CATALOG_TIMEOUT_SECONDS = 2


class LabChecker:
    """Checks the events that follow the event `create`, up to the next one."""

    def __init__(self, create: Event, history: History, report: Report, clock_error: float) -> None:
        self._agent = f"{create['host']}/agent"
        self._image = create["image"]
        self._history = history
        self._report = report
        self._clock_error = clock_error
        self._unused_orders = history.list_stored_commands("order")
        self._revision: Revision | None = None
        # None stands for a disk without writes.
        self._permitted_markers: set[int | None] = {None}
        self._new_marker = 0
        self._session_start_time = 0.0
        # The start of the first open since the last acknowledged marker.
        self._first_connect_time = math.inf
        # The current boot started between these times.
        self._earliest_boot_time = self._latest_boot_time = 0.0

    def check_event(self, event: Event) -> None:
        match event["kind"]:
            case "connect":
                self._session_start_time = event["time"]
                self._first_connect_time = min(self._first_connect_time, event["time"])
            case "open":
                self._report.statistics["lab sessions"] += 1
                self._check_sectors(event)
                self._new_marker = compute_marker_checksum(event["payload_id"])
                self._permitted_markers.add(self._new_marker)
            case "write":
                self._permitted_markers = {self._new_marker}
                self._first_connect_time = math.inf
            case "read":
                self._check_sectors(event)

    def _add_violation(self, promise: str, event: Event, message: str) -> None:
        self._report.add_violation(promise, event["time"], f"lab of {self._agent}: {message}")

    def _has_fault(self, kinds: tuple[str, ...], start_time: float, event: Event) -> bool:
        return self._history.has_fault(kinds, self._agent, start_time, event["time"])

    def _check_sectors(self, event: Event) -> None:
        revision = self._history.find_revision(self._image, event["first_sector"])
        if revision is None:
            self._add_violation("P1", event, "the first sector matches no published revision")
        elif event["marker"] == compute_clean_checksum(revision):
            self._check_clean_disk(event)
            self._revision, self._permitted_markers = revision, {None}
        elif event["marker"] not in self._permitted_markers or revision != self._revision:
            self._add_violation("P2", event, f"unexpected marker or revision: {event}")
        else:
            self._check_written_disk(revision, event)
            self._permitted_markers = {event["marker"]}

    def _check_clean_disk(self, event: Event) -> None:
        start_time = self._session_start_time
        if event["kind"] == "read" and not (self._has_fault(WRITE_ERROR_FAULTS, start_time, event)
                                            and self._has_fault(RESTART_FAULTS, start_time, event)):
            self._add_violation("D10", event, "it was reset while its client was running")
        if None not in self._permitted_markers:
            self._report.statistics["lab resets"] += 1
            self._consume_order(event)
        self._earliest_boot_time = min(self._first_connect_time, start_time)
        self._latest_boot_time = event["time"]

    def _consume_order(self, event: Event) -> None:
        """Attribute a reset to the first unused order that the previous boot may have missed."""
        start_time = self._earliest_boot_time - self._clock_error
        if self._history.may_run_initial_release(self._agent, self._earliest_boot_time):
            start_time = 0
        for order in self._unused_orders:
            # A boot in an outage can miss an order that has reached no majority.
            if (order["time"] >= start_time or order["exit_code"] != 0) and (
                    order["start_time"] <= event["time"] + self._clock_error):
                self._unused_orders.remove(order)
                return
        self._add_violation("D10", event, "it was reset without a new order")

    def _check_written_disk(self, revision: Revision, event: Event) -> None:
        if self._history.has_removal(revision, self._latest_boot_time + self._clock_error,
                                     event["start_time"] - self._clock_error):
            self._add_violation("D4", event, f"{revision} was removed while in use")
        if not any(self._latest_boot_time + self._clock_error < order["start_time"]
                   and order["time"] + self._clock_error < event["start_time"]
                   for order in self._unused_orders if order["exit_code"] == 0):
            return
        if event["kind"] == "read":
            self._report.statistics["lab reads with a pending order"] += 1
        elif (event["connect_time"] - event["start_time"] >= CATALOG_TIMEOUT_SECONDS
              or self._has_fault(WRITE_ERROR_FAULTS, event["start_time"], event)
              or self._history.may_run_initial_release(self._agent, event["start_time"])):
            self._report.statistics["lab opens that may leave an order pending"] += 1
        else:
            self._add_violation("D10", event, "an open after an order found the previous writes")
