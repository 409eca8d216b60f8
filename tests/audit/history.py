"""Queries on the recorded faults and administrative commands."""

import math
from collections.abc import Collection
from pathlib import Path

from .content import Revision
from .record import ADMINISTRATION_FILE, FAULTS_FILE, Event, read_events

ALL_DAEMONS = "all"


class History:
    """A fault or command lasts from its `start_time` to its `time`.

    A fault's `target` is a daemon (HOST/node or HOST/agent), a host, or ALL_DAEMONS.
    """

    def __init__(self, record_directory: Path) -> None:
        self.faults = list(read_events(record_directory / FAULTS_FILE))
        self.commands = list(read_events(record_directory / ADMINISTRATION_FILE))

    def has_fault(self, kinds: Collection[str], daemon: str, start: float, end: float) -> bool:
        """Return whether a fault of one of `kinds` affected `daemon` between two times."""
        targets = (daemon, daemon.partition("/")[0], ALL_DAEMONS)
        return any(fault["kind"] in kinds and fault["target"] in targets
                   and overlaps_interval(fault, start, end) for fault in self.faults)

    def has_fault_throughout(
        self, kinds: Collection[str], daemon: str, start: float, end: float
    ) -> bool:
        """Return whether one fault overlaps both `start` and `end`."""
        return self.has_fault(kinds, daemon, start=end, end=start)

    def list_successful_commands(self, *kinds: str) -> list[Event]:
        return [command for command in self.commands
                if command["kind"] in kinds and command["exit_code"] == 0]

    def list_revisions(self, image: str) -> set[Revision]:
        commands = self.list_successful_commands("publish", "stage")
        revisions = {Revision(*command["revision"]) for command in commands}
        return {revision for revision in revisions if revision.image == image}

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


def overlaps_interval(event: Event, start: float, end: float) -> bool:
    return bool(event["start_time"] <= end and start <= event["time"])
