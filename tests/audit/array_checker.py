"""Checks the array's log against P4."""

import functools
from collections.abc import Iterable

from .history import MAIN_SITE, RESTART_FAULTS, History, affects_daemon, overlaps_interval
from .ownership import RECOVERY_SECONDS, Ownership, rank_nodes
from .record import Event
from .report import Report

# A reply that is sent this shortly before a pause or a partition may never be processed.
DELIVERY_SECONDS = 1
# An agent reads the array after the owner and its successor have failed.
MAX_FAILED_NODE_COUNT = 2
HEALTHY_OWNER_STATISTIC = "array reads whose owner had no fault"


def check_array_reads(
    reads: Iterable[Event], history: History, report: Report, allow_eviction: bool
) -> None:
    """Only a block's first live node reads it, and once per process.

    A remote host reads it only after its site's nodes and then the main site's have failed.
    """
    get_ownership = functools.cache(lambda site: Ownership(history, site))
    read_times: dict[str, dict[str, float]] = {}
    for read in reads:
        reader, time = read["reader"], read["time"]
        role = reader.partition("/")[2]
        if read["fault"] not in (None, "array_delay"):
            report.statistics["array reads with an injected fault"] += 1
            continue
        report.statistics[f"array reads by {role}s"] += 1
        reader_site = history.get_site(reader)
        ownership = get_ownership(reader_site)
        rankings = [rank_nodes(history.list_node_hosts(site), read["fingerprint"])
                    for site in dict.fromkeys((MAIN_SITE, reader_site))]
        if reader_site != MAIN_SITE:
            report.statistics["array reads at a remote site"] += 1
        if not ownership.may_have_failed(rankings[0][0], time, time):
            report.statistics[HEALTHY_OWNER_STATISTIC] += 1
        times_by_reader = read_times.setdefault(read["fingerprint"], {})
        for ranking in rankings:
            if ranking[:1] != [reader] and (owner := find_bypassed_node(
                    ownership, ranking, reader, find_request_time(history, reader, time), time)):
                report.add_violation("P4", time,
                                     f"{read} bypasses the live {owner}: {times_by_reader}")
        if (role == "node" and reader in times_by_reader
                and not may_have_lost_block(history, reader, times_by_reader[reader], time)):
            report.statistics["array reads repeated by a live node"] += 1
            if not allow_eviction:
                report.add_violation("P4", time, f"{read} repeats one of {times_by_reader}")
        times_by_reader[reader] = time
    report.statistics["array fingerprints"] = len(read_times)


def find_request_time(history: History, reader: str, read_time: float) -> float:
    """Return the earliest time at which an agent can have selected `reader` for a read.

    The request can have waited through a fault of `reader`, and a paused agent learns nothing.
    """
    request_time = read_time
    for fault in history.faults:
        if overlaps_interval(fault, read_time - RECOVERY_SECONDS, read_time) and (
                affects_daemon(fault, reader) and fault["kind"] not in RESTART_FAULTS
                or fault["kind"] == "pause" and not fault["target"].endswith("/node")):
            request_time = min(request_time, fault["start_time"])
    return request_time


def find_bypassed_node(
    ownership: Ownership, ranking: list[str], reader: str, start: float, end: float
) -> str | None:
    """Return a node that was live from `start` to `end`, and had to be asked before `reader`."""
    failed_count = 0
    for node in ranking:
        if node == reader or (reader not in ranking and failed_count == MAX_FAILED_NODE_COUNT):
            break
        if ownership.may_have_failed(node, start, end):
            failed_count += 1
        elif not ownership.may_be_drained(node, start, end):
            return node
    return None


def may_have_lost_block(history: History, node: str, read_time: float, end_time: float) -> bool:
    return (history.has_fault(RESTART_FAULTS, node, read_time, end_time)
            or history.has_fault(("pause", "partition", "link_cut"), node, read_time,
                                 read_time + DELIVERY_SECONDS))
