"""Checks one desktop's record against a model of its disk."""

import zlib
from pathlib import Path

from .content import BLOCK_SIZE, SECTOR_SIZE, Revision
from .disk_model import DiskModel
from .history import RESTART_FAULTS, History
from .probe_desktop import NAMED_VERSION
from .record import Event, Request, read_events
from .report import Report

DISK_ERROR_FAULTS = ("disk_errors", "failed_writeback")
# An agent that gets only wrong bytes has nothing to serve, so its reads may fail.
READ_ERROR_FAULTS = ("array_corrupt", *DISK_ERROR_FAULTS)
WRITE_ERROR_FAULTS = ("disk_full", *DISK_ERROR_FAULTS)
ARRAY_OUTAGES = ("array_hang", "array_disconnect", "array_error")


def round_up_to_sector(size: int) -> int:
    return size + -size % SECTOR_SIZE


class BootChecker:
    """Checks the events that follow the event `boot`, up to the next power-off."""

    def __init__(
        self, name: str, boot: Event, history: History, report: Report, clock_error: float
    ) -> None:
        self._name = name
        self._boot = boot
        self._size: int = boot["size"]
        self._history = history
        self._report = report
        self._clock_error = clock_error
        self._model: DiskModel | None = None
        self._pending_requests: list[Request] = []
        self._aborted_writes: list[Request] = []
        self._event_time = self._submit_time = self._verified_time = boot["start_time"]
        self._last_use_time = boot["start_time"]

    def check_event(self, event: Event) -> None:
        self._event_time = event["time"]
        # An empty data directory has no desktop, so a failed reset then does not prove use.
        if event["kind"] != "reset_in_use" or not self._has_fault(("empty_disk",), event["time"]):
            self._last_use_time = event["time"]
        size = event.get("size", self._size)
        if size not in (self._size, round_up_to_sector(self._size)):
            self._add_violation("P3", f"size changed from {self._size} to {size}")
        else:
            self._size = size
        match event["kind"]:
            case "submit":
                self._pending_requests = list(map(Request._make, event["requests"]))
                self._submit_time = event["time"]
            case "abort":
                self._aborted_writes = list(map(Request._make, event["writes"]))
                self._pending_requests += map(Request._make, event["requests"])
            case "retry":
                self._check_error(Request._make(event["request"]), event["message"])
            case "complete":
                self._check_batch(event["results"])
            case "recovery":
                self._check_recovery(event["blocks"])
            case "recovery_error" if not self._has_fault(READ_ERROR_FAULTS, self._verified_time):
                self._add_violation("P5", f"read failed after recovery: {event['message']}")
            case "refusal" if not (self._boot.get("is_volatile") and self._has_fault(
                    ("power_loss",), self._boot["start_time"])):
                self._add_violation("D1", "the desktop was refused after a crash")
            case "disconnect" if not self._has_fault(RESTART_FAULTS, self._verified_time):
                self._add_violation("P5", f"disconnected by a running agent: {event['message']}")
            case "reset_in_use" if event["exit_code"] != 1 and not self._may_be_forgotten():
                self._add_violation("D3", f"reset or delete exited with {event['exit_code']}")

    def check_removals(self) -> None:
        """Check that the booted revision existed until the boot's last event."""
        if self._model and self._history.has_removal(
                self._model.revision, self._boot["time"], self._last_use_time - self._clock_error):
            self._add_violation("D4", f"{self._model.revision} was removed while in use")

    def _add_violation(self, promise: str, message: str) -> None:
        self._report.add_violation(promise, self._event_time, f"{self._name}: {message}")

    def _has_fault(self, kinds: tuple[str, ...], start_time: float) -> bool:
        return self._history.has_fault(
            kinds, f"{self._boot['host']}/agent", start_time, self._event_time)

    def _may_be_forgotten(self) -> bool:
        """Return whether the agent has restarted, and could not store the client before that."""
        return (self._has_fault(WRITE_ERROR_FAULTS, self._boot["start_time"])
                and self._has_fault(RESTART_FAULTS, self._verified_time))

    def _identify_revision(self, first_sector_checksum: int) -> None:
        boot = self._boot
        revision = self._history.find_revision(boot["image"], first_sector_checksum)
        if revision is None:
            self._add_violation("P1", "the first sector matches no published revision")
            return
        self._model = DiskModel(revision)
        if self._history.has_fault_throughout(ARRAY_OUTAGES, f"{boot['host']}/agent",
                                              boot["start_time"], boot["time"]):
            self._report.statistics["boots during an outage of the agent's array path"] += 1
        if revision not in (expected := self._list_expected_revisions()):
            self._add_violation("P3", f"booted {revision}, expected one of {sorted(expected)}")
        sizes = {round_up_to_sector(revision.get_size())}
        if boot["frontend"] == "nbd" and self._history.may_run_initial_release(
                f"{boot['host']}/agent", boot["start_time"]):
            sizes.add(revision.get_size())  # Release 0.1 does not round an NBD export's size.
        if boot["size"] not in sizes:
            self._add_violation("P1", f"size={boot['size']} is not the size of {revision}")

    def _list_expected_revisions(self) -> set[Revision]:
        boot = self._boot
        interval = boot["start_time"] - self._clock_error, boot["time"] + self._clock_error
        match boot.get("selection"):
            case "named":
                return {self._history.revisions_by_version[boot["image"], NAMED_VERSION]}
            case "assigned":
                return self._history.list_assigned_revisions(
                    boot["image"], boot["create_time"] + self._clock_error, *interval)
        return self._history.list_current_revisions(boot["image"], *interval)

    def _check_batch(self, results: list[int | str]) -> None:
        statistics = self._report.statistics
        latency_ms = int((self._event_time - self._submit_time) * 1000)
        self._report.update_maximum("max latency in ms", latency_ms)
        # A flush covers only the writes that were acknowledged before its batch.
        for request, result in sorted(zip(self._pending_requests, results, strict=True),
                                      key=lambda pair: pair[0].operation != "flush"):
            statistics[f"{self._boot['frontend']} {request.operation} requests"] += 1
            if isinstance(result, str):
                self._check_error(request, result)
            elif self._model:
                self._check_result(self._model, request, result)
            elif request == Request("read", 0, SECTOR_SIZE):
                self._identify_revision(result)
        self._pending_requests, self._aborted_writes = [], []
        self._verified_time = self._submit_time

    def _check_error(self, request: Request, message: str) -> None:
        kinds = READ_ERROR_FAULTS if request.operation == "read" else WRITE_ERROR_FAULTS
        if self._has_fault(kinds, self._submit_time):
            self._report.statistics[f"{request.operation} errors that a fault justifies"] += 1
        else:
            self._add_violation("P5", f"{request} failed: {message}")

    def _check_result(self, model: DiskModel, request: Request, checksum: int) -> None:
        if request.operation == "flush":
            model.apply_flush()
        elif request.is_modifying():
            while self._aborted_writes:
                model.apply_request(self._aborted_writes.pop(0), is_acknowledged=False)
            model.apply_request(request)
        else:
            self._report.statistics["bytes compared"] += request.length
            expected = zlib.crc32(model.read_range(request))
            if checksum != expected:
                self._add_violation("P2" if model.overlaps_written_block(request) else "P1",
                                    f"{request} on {model.revision}: {checksum=} {expected=}")

    def _check_recovery(self, blocks: list[tuple[int, list[int]]]) -> None:
        if not self._model:
            return
        for request in filter(Request.is_modifying, self._aborted_writes + self._pending_requests):
            self._model.apply_request(request, is_acknowledged=False)
        self._pending_requests, self._aborted_writes = [], []
        # A desktop with --volatile-writes has every acknowledged write, or is refused.
        lost_power = (self._has_fault(("power_loss",), self._verified_time)
                      and not self._boot.get("is_volatile"))
        for block_index, checksums in blocks:
            block_range = Request("read", block_index * BLOCK_SIZE, BLOCK_SIZE)
            newest_content = self._model.read_range(block_range)
            for sector, checksum in enumerate(checksums, block_index * BLOCK_SIZE // SECTOR_SIZE):
                if not self._model.recover_sector(sector, checksum, lost_power):
                    self._add_violation("D2" if lost_power else "D1",
                                        f"{sector=} has no permitted content after recovery")
            is_reverted = self._model.read_range(block_range) != newest_content
            name = f"{self._boot['frontend']} blocks"
            crash = "power loss" if lost_power else "crash"
            self._report.statistics[f"{name} checked after a {crash}"] += 1
            self._report.statistics[f"{name} that a {crash} reverted"] += is_reverted


def check_desktop(path: Path, history: History, report: Report, clock_error: float) -> None:
    checker = None
    for event in read_events(path):
        if event["kind"] in ("boot", "abort", "reconnect", "recovery", "refusal", "reset_in_use"):
            report.statistics[f"desktop {event['kind']} events"] += 1
        if event["kind"] == "failure":
            report.add_violation("P5", event["time"], f"{path.name}: {event['message']}")
        elif event["kind"] == "boot":
            checker = BootChecker(path.name, event, history, report, clock_error)
        elif checker and event["kind"] == "power_off":
            checker.check_removals()
            checker = None
        elif checker:
            checker.check_event(event)
    if checker:
        report.add_violation("P5", event["time"], f"{path.name}: the last boot did not finish")
