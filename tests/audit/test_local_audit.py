"""A short audit of real processes. tests/faults/test_audit.py checks latency, on idle cores."""

import math
import os
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import pytest
from image_mount import requires_fuse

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


@pytest.mark.release_only
@requires_fuse
@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and loop devices need root")
def test_promises_hold_with_sites_image_files_and_power_losses():
    # The audit moves its process into new namespaces. Seed 28 starts with both kinds of fault.
    with tempfile.TemporaryDirectory(prefix="bc-") as directory, ProcessPoolExecutor(1) as executor:
        report = executor.submit(run_local_audit, LocalOptions(
            Path(directory), seed=28, duration=7, fault_free_duration=3, fault_interval=0.15,
            max_fault_duration=1, host_count=1, remote_host_count=1, desktop_count=2,
            storm_interval=1, image_mib=4, command_interval=0.2, max_failover_latency=math.inf,
            power_loss_file_system="ext4", probe_boots=True, image_files=True,
            fault_kinds="power_loss,link_cut")).result()
    assert not report.violations, report.format_text()
    for statistic in ("fault power_loss", "fault link_cut", "file restart events",
                      "probe boots of the current version"):
        assert report.statistics[statistic] > 0, report.format_text()
