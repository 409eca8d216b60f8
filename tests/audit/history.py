"""Queries on the recorded faults and administrative commands."""

import json
import math
import zlib
from collections.abc import Collection
from pathlib import Path

from .content import SECTOR_SIZE, Revision
from .record import ADMINISTRATION_FILE, FAULTS_FILE, STARTUPS_FILE, Event, read_events

ALL_DAEMONS = "all"
RESTART_FAULTS = ("kill", "stop", "empty_disk", "old_disk", "corrupt_disk", "delete_overlays",
                  "host_crash", "power_loss", "disk_errors", "failed_writeback", "corrupt_caches")


class History:
    """A fault or command lasts from its `start_time` to its `time`.

    A fault's `target` is a daemon (HOST/node or HOST/agent), a host, or ALL_DAEMONS.
    """

    def __init__(self, record_directory: Path) -> None:
        self.faults = list(read_events(record_directory / FAULTS_FILE))
        self.startups = list(read_events(record_directory / STARTUPS_FILE))
        self.commands = list(read_events(record_directory / ADMINISTRATION_FILE))
        self.hosts: list[str] = sorted({
            host["name"] for command in self.list_successful_commands("host_list")
            for host in json.loads(command["output"]) if host["node"]})
        self._removals = self.list_successful_commands("remove", "pruned", "pending_removed")
        revisions = {Revision(*command["revision"])
                     for command in self.list_successful_commands("publish", "stage")}
        self._revisions_by_checksum = {
            (revision.image, zlib.crc32(revision.get_block(0)[:SECTOR_SIZE])): revision
            for revision in revisions}

    def has_fault(self, kinds: Collection[str], daemon: str, start: float, end: float) -> bool:
        """Return whether a fault of one of `kinds` affected `daemon` between two times."""
        return any(fault["kind"] in kinds and affects_daemon(fault, daemon)
                   and overlaps_interval(fault, start, end) for fault in self.faults)

    def sum_fault_time(
        self, kinds: Collection[str], daemon: str, start: float, end: float
    ) -> float:
        """Return for how long between two times `daemon` had any fault of one of `kinds`."""
        duration = 0.0
        for first, last in sorted((fault["start_time"], fault["time"]) for fault in self.faults
                                  if fault["kind"] in kinds and affects_daemon(fault, daemon)):
            duration += max(min(last, end) - max(first, start), 0)
            start = max(start, last)
        return duration

    def has_fault_throughout(
        self, kinds: Collection[str], daemon: str, start: float, end: float
    ) -> bool:
        """Return whether one fault overlaps both `start` and `end`."""
        return self.has_fault(kinds, daemon, start=end, end=start)

    def has_restart(self, daemon: str, start: float, end: float) -> bool:
        """Return whether `daemon` ran at `start`, and exited before `end`."""
        return (self.has_fault(RESTART_FAULTS, daemon, start, end)
                and not self.has_fault(RESTART_FAULTS, daemon, start, start))

    def may_run_initial_release(self, daemon: str, time: float) -> bool:
        """Return whether an upgrade audit had yet to restart `daemon` at `time`."""
        return (self.has_fault(("initial_release",), daemon, 0, time)
                and not any(fault["kind"] in RESTART_FAULTS and fault["target"] == daemon
                            and fault["time"] < time for fault in self.faults))

    def has_removal(self, revision: Revision, start: float, end: float) -> bool:
        """Return whether a command that ended between two times deleted `revision`'s last copy."""
        return any(Revision(*command["revision"]) == revision and command["is_last_copy"]
                   and start < command["time"] < end for command in self._removals)

    def find_revision(self, image: str, first_sector_checksum: int) -> Revision | None:
        return self._revisions_by_checksum.get((image, first_sector_checksum))

    def list_successful_commands(self, *kinds: str) -> list[Event]:
        return [command for command in self.commands
                if command["kind"] in kinds and command["exit_code"] == 0]

    def list_current_revisions(self, image: str, start: float, end: float) -> set[Revision]:
        """Return the revisions that may have been current at some time from `start` to `end`."""
        revisions = set()
        replacement_time = math.inf
        for command in reversed(self.list_successful_commands("publish", "promote", "rollback")):
            revision = Revision(*command["revision"])
            if revision.image == image:
                if command["start_time"] <= end and start <= replacement_time:
                    revisions.add(revision)
                replacement_time = command["time"]
        return revisions


def affects_daemon(fault: Event, daemon: str) -> bool:
    return fault["target"] in (daemon, daemon.partition("/")[0], ALL_DAEMONS)


def overlaps_interval(event: Event, start: float, end: float) -> bool:
    return bool(event["start_time"] <= end and start <= event["time"])
