"""Checks that a disk belongs to one virtual machine (D11), and that valid starts succeed (D12)."""

from .desktop_checker import WRITE_ERROR_FAULTS
from .history import History
from .lab_desktop import LAB_LABEL
from .marker_client import compute_clean_checksum, compute_marker_checksum
from .record import Event
from .report import Report

AGENT_TIMEOUT_SECONDS = 30
# The recorder creates the desktop again before one of these ends.
DATA_LOSS_FAULTS = ("empty_disk", "delete_overlays", "failed_writeback")


class DomainChecker:
    """Checks the events that follow the event `create`, up to the next one."""

    def __init__(self, create: Event, history: History, report: Report, clock_error: float) -> None:
        self._create = create
        self._agent = f"{create['host']}/agent"
        self._history = history
        self._report = report
        self._clock_error = clock_error
        # None stands for a disk without writes.
        self._permitted_markers: set[int | None] = {None}
        # They can return until the new guest writes or stops regularly.
        self._replaced_markers: set[int | None] = set()
        # None while a crash or a running guest leaves it open whether the last image is valid.
        self._is_saved: bool | None = False
        self._start: Event = create
        self._boot_time = 0.0
        self._sectors = (0, 0)
        self._saved_sectors: list[tuple[int, int]] = []

    def check_event(self, event: Event) -> None:
        if self._history.has_fault(("empty_disk",), self._agent, event["time"], event["time"]):
            self._is_saved = None
            self._permitted_markers.add(None)
        match event["kind"]:
            case "start":
                self._start = event
            case "hook":
                self._check_hook_call(event)
            case "open" if event["is_open"]:
                self._check_start(event)
            case "open":
                self._check_refusal(event)
            case "run":
                self._confirm_start(event)
            case "write_attempt":
                self._permitted_markers.add(compute_marker_checksum(event["payload_id"]))
            case "write":
                self._permitted_markers = {compute_marker_checksum(event["payload_id"])}
                self._replaced_markers = set()
                self._check_guest_read(event)
            case "read":
                self._check_guest_read(event)
            case "save":
                self._saved_sectors.append(self._sectors)
            case "second_open" if event["is_open"]:
                self._add_violation("D11", event, "a second virtual machine opened the disk")
            case "tool_open" if event["is_open"]:
                self._check_stopped_disk(event)
            case "reset_attempt" if not self._is_saved:
                self._permitted_markers.add(None)
            case "reset" if event["exit_code"] == 0:
                if self._is_saved:
                    self._add_violation("D11", event, "a saved guest's disk was reset")
                self._is_saved, self._permitted_markers = False, {None}

    def _add_violation(self, promise: str, event: Event, message: str) -> None:
        self._report.add_violation(
            promise, event["time"],
            f"domain of {self._agent} with label={self._create['label']}: {message}: {event}")

    def _has_disk_fault(self, event: Event) -> bool:
        return self._history.has_fault((*DATA_LOSS_FAULTS, *WRITE_ERROR_FAULTS), self._agent,
                                       self._start["time"], event["time"])

    def _check_hook_call(self, event: Event) -> None:
        if event["operation"] not in ("stopped", "release"):
            if event["exit_code"] != 0:
                self._check_refusal(event)
        elif event["exit_code"] != 0:
            if not self._has_disk_fault(event):
                self._add_violation("D12", event, "a stop was neither reported nor stored")
        elif event["reason"] in ("saved", "shutdown"):
            self._is_saved = event["reason"] == "saved"
            self._replaced_markers = set()

    def _check_refusal(self, event: Event) -> None:
        valid_index = len(self._saved_sectors) - 1 if self._is_saved else None
        if self._is_saved is None or self._start["image_index"] != valid_index:
            self._report.statistics["domain starts refused as invalid"] += 1
        elif (self._has_disk_fault(event)
              or event["time"] - event["start_time"] >= AGENT_TIMEOUT_SECONDS):
            self._report.statistics["domain start failures that a fault justifies"] += 1
        else:
            self._add_violation("D12", event, "a valid start was refused")

    def _check_start(self, event: Event) -> None:
        self._sectors = event["first_sector"], event["marker"]
        if self._start["image_index"] is not None:
            if self._sectors != self._saved_sectors[self._start["image_index"]]:
                self._add_violation("D11", event, "saved memory resumed on another disk")
            return
        if self._is_saved:
            self._add_violation("D11", event, "a power-on replaced a saved guest's disk")
        if self._decode_marker(event) is not None:
            self._add_violation("D11", event, "a power-on found earlier writes")
        image = self._create["image"]
        expected = self._history.list_current_revisions(
            image, self._start["time"] - self._clock_error, event["time"] + self._clock_error)
        if self._history.find_revision(image, event["first_sector"]) not in expected:
            self._add_violation("P3", event, f"expected one of {sorted(expected)}")

    def _confirm_start(self, event: Event) -> None:
        is_power_on = self._start["image_index"] is None
        self._report.statistics["domain power-ons" if is_power_on else "domain resumes"] += 1
        if self._history.has_restart(self._agent, self._start["time"], event["time"]):
            self._report.statistics["domain starts during which the agent exited"] += 1
        self._is_saved = None
        if is_power_on:
            self._replaced_markers |= self._permitted_markers
            self._permitted_markers, self._boot_time = {None}, self._start["time"]

    def _decode_marker(self, event: Event) -> int | None:
        revision = self._history.find_revision(self._create["image"], event["first_sector"])
        is_clean = revision and event["marker"] == compute_clean_checksum(revision)
        return None if is_clean else int(event["marker"])

    def _check_guest_read(self, event: Event) -> None:
        if (event["first_sector"] != self._sectors[0]
                or self._decode_marker(event) not in self._permitted_markers):
            self._add_violation("P2", event, "a running guest's disk changed")
        self._sectors = event["first_sector"], event["marker"]

    def _check_stopped_disk(self, event: Event) -> None:
        if self._create["label"] == LAB_LABEL and not self._is_saved and any(
                (self._boot_time - self._clock_error <= order["time"] or order["exit_code"] != 0)
                and order["start_time"] <= event["time"] + self._clock_error
                for order in self._history.list_stored_commands("order")):
            self._permitted_markers.add(None)
        if self._decode_marker(event) not in self._permitted_markers | self._replaced_markers:
            self._add_violation("D11", event, "a stop or a failed start changed the disk")
