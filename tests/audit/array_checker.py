"""Checks the array's log against P4."""

from collections.abc import Iterable

from .history import RESTART_FAULTS, History, overlaps_interval
from .record import Event
from .report import Report

# Time after a fault or a drain during which daemons may still disagree about a block's owner.
CONVERGENCE_SECONDS = 30
# A reply that is sent this shortly before a pause or a partition may never be processed.
DELIVERY_SECONDS = 1


def check_array_reads(
    reads: Iterable[Event], history: History, report: Report, allow_eviction: bool
) -> None:
    """A node reads a block once per process. A cluster without faults reads it once in total."""
    ownership_changes = history.list_successful_commands("drain", "resume") + [
        fault for fault in history.faults
        if fault["kind"] == "pause" or not fault["target"].endswith("/agent")]
    read_times: dict[str, dict[str, float]] = {}
    for read in reads:
        reader, time = read["reader"], read["time"]
        role = reader.partition("/")[2]
        if read["fault"] not in (None, "array_delay"):
            report.statistics["array reads with an injected fault"] += 1
            continue
        report.statistics[f"array reads by {role}s"] += 1
        times_by_reader = read_times.setdefault(read["fingerprint"], {})
        start = time if role == "agent" else max(times_by_reader.values(), default=time)
        if role == "node" and reader in times_by_reader:
            if not may_have_lost_block(history, reader, times_by_reader[reader], time):
                report.statistics["array reads repeated by a live node"] += 1
                if not allow_eviction:
                    report.add_violation("P4", time, f"{read} repeats one of {times_by_reader}")
        elif (role == "agent" or times_by_reader) and not any(
            overlaps_interval(change, start - CONVERGENCE_SECONDS, time)
            for change in ownership_changes
        ):
            report.add_violation("P4", time, f"{read} bypasses a live owner: {times_by_reader}")
        times_by_reader[reader] = time
    report.statistics["array fingerprints"] = len(read_times)


def may_have_lost_block(history: History, node: str, read_time: float, end_time: float) -> bool:
    return (history.has_fault(RESTART_FAULTS, node, read_time, end_time)
            or history.has_fault(("pause", "partition"), node, read_time,
                                 read_time + DELIVERY_SECONDS))
