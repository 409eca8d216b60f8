"""Checks that a boot waits for the array only where the guarantees say so (D13)."""

from pathlib import Path

from .array_server import ARRAY_FAULTS
from .history import ALL_DAEMONS, CHANGE_COMMANDS, RESTART_FAULTS, History, overlaps_interval
from .ownership import RECOVERY_SECONDS
from .record import Event, read_events
from .report import Report
from .starvation import STARVATION_FAULTS

# Beyond the failover limit, a boot can wait this long for a silent host.
SILENT_HOST_SECONDS = 2
LEASE_SECONDS = 1
SILENCING_FAULTS = (*RESTART_FAULTS, "pause", "throttle", "partition", "disk_hang")
OUTAGE_FAULTS = (*ARRAY_FAULTS, "link_cut")


def check_boot_latency(
    path: Path, history: History, report: Report, max_failover_latency: float
) -> None:
    max_latency = max_failover_latency + SILENT_HOST_SECONDS
    boot = None
    # By the checksum of the first sector.
    previous_boot_times: dict[int, float] = {}
    for event in read_events(path):
        if event["kind"] == "boot":
            if "selection" not in event:
                return
            boot = event
            count_boot(boot, history, report)
        elif boot and event["kind"] == "complete":
            agent = f"{boot['host']}/agent"
            start_time, end_time = boot["start_time"], boot["time"]
            previous_time = previous_boot_times.get(event["results"][0])
            previous_boot_times[event["results"][0]] = start_time
            if end_time - start_time > max_latency and not may_wait(boot, previous_time, history):
                latency = end_time - start_time - history.sum_fault_time(
                    STARVATION_FAULTS, agent, start_time, end_time)
                if latency > max_latency:
                    report.add_violation("D13", end_time, f"{path.name}: {latency=:.3f}: {boot}")
            boot = None


def may_wait(boot: Event, previous_time: float | None, history: History) -> bool:
    """`previous_time` is that of this desktop's previous boot of the same revision."""
    agent, start_time, end_time = f"{boot['host']}/agent", boot["start_time"], boot["time"]
    if history.has_fault(SILENCING_FAULTS, agent, start_time, end_time):
        return True
    if not history.has_fault(OUTAGE_FAULTS, agent, start_time, end_time):
        return False
    # The version's manifest is a block that no cache may have.
    if previous_time is None or history.has_fault(RESTART_FAULTS, agent, previous_time, end_time):
        return True
    if boot["selection"] == "named":
        return False
    outage_start_time = min(fault["start_time"] for fault in history.faults
                            if fault["kind"] in OUTAGE_FAULTS
                            and overlaps_interval(fault, start_time, end_time))
    return (not history.has_outage_boots or history.is_remote(agent) or history.may_lack_majority(
        SILENCING_FAULTS, min(outage_start_time, start_time) - RECOVERY_SECONDS, end_time))


def count_boot(boot: Event, history: History, report: Report) -> None:
    """Count the boots that could have shown an outdated lease or vote."""
    agent, start_time = f"{boot['host']}/agent", boot["start_time"]
    name = f"probe boots of the {boot['selection']} version"
    report.statistics[name] += 1
    if history.has_fault_throughout(("link_cut",), agent, start_time, boot["time"]):
        report.statistics[f"{name} during a link cut"] += 1
    if history.has_fault_throughout(("array_hang", "array_error"), ALL_DAEMONS, start_time,
                                    boot["time"]):
        report.statistics[f"{name} during an array outage"] += 1
    for command in history.list_successful_commands(*CHANGE_COMMANDS):
        if 0 < start_time - command["time"] < LEASE_SECONDS:
            report.statistics[f"{name} within 1 s after a change"] += 1
            if history.has_fault_throughout(("partition", "link_cut"), agent,
                                            command["start_time"], command["time"]):
                report.statistics[f"{name} within 1 s after a change in a partition"] += 1
            break
