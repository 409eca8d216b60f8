"""Which node owned a fingerprint at a given time, according to the recorded faults and drains."""

import ctypes
import functools
import math
from collections.abc import Iterator

from .history import RESTART_FAULTS, History, affects_daemon
from .record import Event

PARTITION_COUNT = 1 << 18
WORD_MASK = (1 << 64) - 1
# The time for an agent to notice that a node is back, and for its earlier requests to finish.
RECOVERY_SECONDS = 3
# A shorter silence is below the heartbeat timeout.
MIN_FAILURE_SECONDS = 0.5
# During a longer fault, a node that still answers can fail once in this interval.
REPEATED_FAILURE_SECONDS = 2
# From its third failure in a row, each within FLAP_WINDOW_SECONDS of a recovery, a node is avoided
# for MIN_QUARANTINE_SECONDS, which doubles with each further failure.
FLAP_COUNT = 3
FLAP_WINDOW_SECONDS = 30
MIN_QUARANTINE_SECONDS = 4
MAX_QUARANTINE_SECONDS = 32

Interval = tuple[float, float]


@functools.cache
def hash_host_name(name: str) -> int:
    hash_bytes = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    hash_bytes.restype = ctypes.c_uint64
    return int(hash_bytes(name.encode(), ctypes.c_size_t(len(name.encode()))))


def rank_nodes(hosts: list[str], fingerprint: str) -> list[str]:
    """Return the nodes of `hosts` in the protocol's rendezvous order, the owner first."""
    partition = int.from_bytes(bytes.fromhex(fingerprint)[8:16], "little") % PARTITION_COUNT

    def compute_score(host: str) -> int:  # SplitMix64
        value = (hash_host_name(host) + partition * 0x9E3779B97F4A7C15) & WORD_MASK
        value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & WORD_MASK
        value = (value ^ value >> 27) * 0x94D049BB133111EB & WORD_MASK
        return value ^ value >> 31

    return [f"{host}/node" for host in sorted(hosts, key=compute_score, reverse=True)]


def count_possible_failures(fault: Event) -> int:
    """Return how often one agent can have marked a node as failed because of `fault`."""
    if fault["kind"] in RESTART_FAULTS:
        return 1
    excess: float = max(fault["time"] - fault["start_time"] - MIN_FAILURE_SECONDS, 0)
    count = math.ceil(excess / REPEATED_FAILURE_SECONDS)
    return min(count, 1) if fault["kind"] in ("pause", "unresponsive") else count


class Ownership:
    """As the hosts of `site` see it."""

    def __init__(self, history: History, site: str) -> None:
        self._history = history
        self._site = site
        nodes = [f"{host}/node" for host in history.hosts]
        self._failures = {node: list(self._list_failure_intervals(node)) for node in nodes}
        self._drains = {node: list(self._list_drain_intervals(node)) for node in nodes}

    def may_have_failed(self, node: str, start: float, end: float) -> bool:
        return any(first <= end and start <= last for first, last in self._failures[node])

    def may_be_drained(self, node: str, start: float, end: float) -> bool:
        return any(first <= end and start <= last for first, last in self._drains[node])

    def _list_failure_intervals(self, node: str) -> Iterator[Interval]:
        yield from ((-math.inf, startup["time"]) for startup in self._history.startups
                    if startup["target"] == node)
        failure_count = 0
        repair_time = recovery_time = -math.inf
        faults = [fault for fault in self._history.faults if self._may_hide_node(fault, node)]
        for fault in sorted(faults, key=lambda fault: float(fault["time"])):
            if fault["start_time"] > recovery_time + FLAP_WINDOW_SECONDS:
                failure_count = 0
            # An injected pause is also measured as "unresponsive".
            if fault["kind"] != "unresponsive" or fault["time"] > repair_time + MIN_FAILURE_SECONDS:
                failure_count += count_possible_failures(fault)
            repair_time = max(repair_time, fault["time"])
            recovery_time = max(recovery_time, repair_time + RECOVERY_SECONDS)
            if failure_count >= FLAP_COUNT and count_possible_failures(fault):
                recovery_time = repair_time + RECOVERY_SECONDS + min(
                    MIN_QUARANTINE_SECONDS << failure_count - FLAP_COUNT, MAX_QUARANTINE_SECONDS)
            yield fault["start_time"], recovery_time

    def _may_hide_node(self, fault: Event, node: str) -> bool:
        if fault["kind"] == "link_cut":
            # It is recorded for each remote host, and separates only that host's site.
            return (self._history.get_site(fault["target"]) == self._site
                    and not self._history.is_remote(node))
        # A partition of any host separates that host's agent from `node`.
        return fault["kind"] == "partition" or affects_daemon(fault, node)

    def _list_drain_intervals(self, node: str) -> Iterator[Interval]:
        end_time = math.inf
        for command in reversed(self._history.list_successful_commands("drain", "resume")):
            if f"{command['arguments'][-1]}/node" != node:
                continue
            if command["kind"] == "resume":
                end_time = command["time"] + RECOVERY_SECONDS
            else:
                yield command["start_time"], end_time
