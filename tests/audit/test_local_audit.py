"""A short audit of real processes. tests/faults/test_audit.py checks latency, on idle cores."""

import math
import tempfile
from pathlib import Path

import pytest

from .local_driver import LocalOptions, run_local_audit


@pytest.mark.parametrize("disk_faults", [False, True])
def test_promises_hold_under_random_faults(disk_faults):
    # The path of tmp_path is too long for Unix sockets.
    with tempfile.TemporaryDirectory(prefix="bc-") as directory:
        report = run_local_audit(LocalOptions(
            Path(directory), duration=12, fault_free_duration=4, fault_interval=0.4,
            max_fault_duration=2, host_count=3, desktop_count=2, storm_interval=2, image_mib=8,
            disk_faults=disk_faults, max_failover_latency=math.inf))
    assert not report.violations, report.format_text()
    assert report.statistics["nbd read requests"] > 0
    assert report.statistics["vhost-user read requests"] > 0
    assert report.statistics["array reads by nodes"] > 0
