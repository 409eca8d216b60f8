"""Queries on the recorded faults and administrative commands."""

import json
import zlib
from collections.abc import Collection
from pathlib import Path

from .content import SECTOR_SIZE, Revision
from .record import ADMINISTRATION_FILE, FAULTS_FILE, STARTUPS_FILE, Event, read_events

ALL_DAEMONS = "all"
RESTART_FAULTS = ("kill", "stop", "empty_disk", "old_disk", "corrupt_disk", "delete_overlays",
                  "host_crash", "power_loss", "disk_errors", "failed_writeback", "corrupt_caches")
CHANGE_COMMANDS = ("publish", "promote", "rollback", "order", "assign")
# With --outage-boots, a command that reaches no majority prints this and exits with code 1.
NO_MAJORITY_TEXT = "is stored and takes effect"
MAIN_SITE = "main"

Version = tuple[str, int]


class History:
    """A fault or command lasts from its `start_time` to its `time`.

    A fault's `target` is a daemon (HOST/node or HOST/agent), a host, or ALL_DAEMONS.
    """

    def __init__(self, record_directory: Path) -> None:
        self.faults = list(read_events(record_directory / FAULTS_FILE))
        self.startups = list(read_events(record_directory / STARTUPS_FILE))
        self.commands = list(read_events(record_directory / ADMINISTRATION_FILE))
        hosts = [host for command in self.list_successful_commands("host_list")
                 for host in json.loads(command["output"])]
        self.hosts: list[str] = sorted({host["name"] for host in hosts if host["node"]})
        self._sites: dict[str, str] = {host["name"]: host.get("site", MAIN_SITE) for host in hosts}
        self._voters = {f"{host['name']}/agent" for host in hosts
                        if host.get("agent") and not self.is_remote(host["name"])}
        self.has_outage_boots = bool(self.list_successful_commands("enable_outage_boots"))
        self._removals = self.list_successful_commands("remove", "pruned", "pending_removed")
        publishes = self.list_stored_commands("publish", "stage")
        revisions = {Revision(*command["revision"]) for command in publishes}
        entries = [(json.loads(command["output"]), Revision(*command["revision"]))
                   for command in publishes if "output" in command]
        self.revisions_by_digest = {entry["digest"]: revision for entry, revision in entries}
        # It lacks the versions of killed publishers.
        self.revisions_by_version = {(entry["name"], entry["version"]): revision
                                     for entry, revision in entries}
        self._revisions_by_checksum = {
            (revision.image, zlib.crc32(revision.get_block(0)[:SECTOR_SIZE])): revision
            for revision in revisions}

    def get_site(self, daemon: str) -> str:
        return self._sites[daemon.partition("/")[0]]

    def is_remote(self, daemon: str) -> bool:
        return self.get_site(daemon) != MAIN_SITE

    def list_node_hosts(self, site: str) -> list[str]:
        return [host for host in self.hosts if self.get_site(host) == site]

    def may_lack_majority(self, kinds: Collection[str], start: float, end: float) -> bool:
        """Return whether half of the main site's agents had one of `kinds` between two times."""
        return len(self._voters) <= 2 * sum(
            self.has_fault(kinds, agent, start, end) for agent in self._voters)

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

    def has_version_removal(self, version: Version, start: float, end: float) -> bool:
        return any(start < command["time"] < end and tuple(command["version"]) == version
                   for command in self._removals)

    def find_revision(self, image: str, first_sector_checksum: int) -> Revision | None:
        return self._revisions_by_checksum.get((image, first_sector_checksum))

    def list_successful_commands(self, *kinds: str) -> list[Event]:
        return [command for command in self.commands
                if command["kind"] in kinds and command["exit_code"] == 0]

    def list_stored_commands(self, *kinds: str) -> list[Event]:
        """Return the successful commands, and those that only lacked a majority."""
        return [command for command in self.commands if command["kind"] in kinds
                and (command["exit_code"] == 0 or lacks_majority(command))]

    def list_current_revisions(self, image: str, start: float, end: float) -> set[Revision]:
        """Return the revisions that may have been current at some time from `start` to `end`."""
        commands = [command for command in self.list_stored_commands(
            "publish", "promote", "rollback") if command["revision"][0] == image]
        return {Revision(*command["revision"])
                for command in select_effective_commands(commands, start, end)}

    def list_assigned_revisions(
        self, image: str, create_time: float, start: float, end: float
    ) -> set[Revision]:
        """Like list_current_revisions, for a desktop that has had the label since `create_time`."""
        commands = select_effective_commands(self.list_stored_commands("assign"), start, end)
        revisions = {Revision(*command["revision"]) for command in commands if command["revision"]}
        has_assignment = any(command["exit_code"] == 0 and create_time < command["start_time"]
                             and command["time"] < start for command in commands)
        if has_assignment and all(command["revision"] for command in commands):
            return revisions
        return revisions | self.list_current_revisions(image, start, end)


def lacks_majority(command: Event) -> bool:
    return bool(command["exit_code"] == 1 and NO_MAJORITY_TEXT in command.get("diagnostics", ""))


def select_effective_commands(commands: list[Event], start: float, end: float) -> list[Event]:
    """Return those that started before `end`, and that no success had replaced before `start`."""
    selected = []
    for command in reversed(commands):
        if command["start_time"] <= end:
            selected.append(command)
        if command["exit_code"] == 0 and command["time"] < start:
            break
    return selected


def affects_daemon(fault: Event, daemon: str) -> bool:
    return fault["target"] in (daemon, daemon.partition("/")[0], ALL_DAEMONS)


def overlaps_interval(event: Event, start: float, end: float) -> bool:
    return bool(event["start_time"] <= end and start <= event["time"])
