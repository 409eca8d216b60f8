"""Samples and reports which mechanisms of the daemons a run has exercised. It checks nothing."""

import contextlib
import http.client
import re
from collections.abc import Iterable

from .record import Event
from .report import Report

# A paused daemon must not delay the other daemons' samples for long.
METRICS_TIMEOUT_SECONDS = 0.3
COUNTER_NAMES = (
    "agent_boots", "agent_outage_boots", "agent_prefetches", "agent_preloaded_blocks",
    "agent_read_bytes", "catalog_refresh_failures", "catalog_refreshes", "cluster_bulk_blocks",
    "cluster_bulk_transfers", "cluster_failovers", "cluster_fallback_reads", "cluster_group_blocks",
    "cluster_relayed_fetches", "disk_bypassed_reads", "disk_hits", "disk_read_errors",
    "disk_write_errors", "link_received_bytes", "node_compression_saved_bytes",
    "node_preloaded_blocks", "node_sent_bytes", "speculation_blocks",
)
COUNTER_SAMPLE = re.compile(rf"^(bootcache_(?:{'|'.join(COUNTER_NAMES)})_total\S*) (\S+)$", re.M)


def fetch_text(address: str, path: str, timeout: float) -> str:
    connection = http.client.HTTPConnection(address, timeout=timeout)
    with contextlib.closing(connection):
        connection.request("GET", path)
        return connection.getresponse().read().decode()


def fetch_counters(address: str) -> dict[str, int]:
    text = fetch_text(address, "/metrics", METRICS_TIMEOUT_SECONDS)
    return {name: int(float(value)) for name, value in COUNTER_SAMPLE.findall(text)}


def summarize_coverage(samples: Iterable[Event], report: Report) -> None:
    """Add each process's last counters. They lack the increments after its last sample."""
    counters_by_process = {}
    for sample in samples:
        counters_by_process[sample["name"], sample["pid"]] = sample["counters"]
    for (name, _), counters in counters_by_process.items():
        for counter_name, value in counters.items():
            report.statistics[f"metric of {name.partition('/')[2]}s {counter_name}"] += value
