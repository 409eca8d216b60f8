"""An audit whose faults outlast the failover limit, and leave most owners healthy."""

import os
import tempfile
from pathlib import Path

import pytest
from test_cases import select_worker_cores

from audit.array_checker import HEALTHY_OWNER_STATISTIC
from audit.local_driver import LocalOptions, run_local_audit


@pytest.fixture
def exclusive_cores():
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, select_worker_cores())
    yield
    os.sched_setaffinity(0, cores)


# Seed 6 pauses a node for 9 s, and seed 9 hangs a node's array path for 11 s.
@pytest.mark.timed
@pytest.mark.parametrize("seed", [6, 9])
def test_failover_limit_and_ownership_hold_under_long_faults(exclusive_cores, seed):
    with tempfile.TemporaryDirectory(prefix="bc-") as directory:
        # Agents with a larger cache would rarely need a node.
        report = run_local_audit(LocalOptions(
            Path(directory), seed=seed, duration=40, fault_free_duration=3, fault_interval=2,
            max_fault_duration=12, desktop_count=2, storm_interval=2, preload=False,
            agent_options="--memory 16MiB --disk 0"))
    print(report.format_text())
    assert not report.violations
    assert report.statistics[HEALTHY_OWNER_STATISTIC] > 0
