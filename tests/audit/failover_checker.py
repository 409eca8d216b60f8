"""Checks how long the faults of nodes delay one desktop's reads."""

from pathlib import Path

from .array_server import ARRAY_FAULTS
from .history import RESTART_FAULTS, History
from .record import Request, read_events
from .report import Report
from .starvation import STARVATION_FAULTS

# The failover deadline does not apply while the reader's own agent has one of these.
AGENT_FAULTS = (*RESTART_FAULTS, *ARRAY_FAULTS, "pause", "throttle", "partition", "link_cut",
                "disk_hang")
MAX_FAILOVER_SECONDS = 6.0
STATISTIC = "max read latency with a healthy agent in ms"


def check_failover_latency(
    path: Path, history: History, report: Report, max_latency: float
) -> None:
    """Check that each batch of only reads in the record `path` took at most `max_latency`."""
    for event in read_events(path):
        if event["kind"] == "boot":
            agent = f"{event['host']}/agent"
        elif event["kind"] == "submit":
            submit_time, requests = event["time"], map(Request._make, event["requests"])
        elif event["kind"] == "complete" and all(
                request.operation == "read" for request in requests):
            check_read_latency(agent, submit_time, event["time"], history, report, max_latency)


def check_read_latency(
    agent: str, start: float, end: float, history: History, report: Report, max_latency: float
) -> None:
    latency = end - start
    if (latency > min(max_latency, report.statistics[STATISTIC] / 1000)
            and not history.has_fault(AGENT_FAULTS, agent, start, end)):
        latency -= history.sum_fault_time(STARVATION_FAULTS, agent, start, end)
        report.update_maximum(STATISTIC, int(latency * 1000))
        if latency > max_latency:
            report.add_violation("D9", end, f"{agent}: {latency=:.3f} exceeds {max_latency=}")
