"""Storms whose desktops use vhost-user-blk. The replay checks every byte."""

import pytest

from test_bench_storm import run_storm


@pytest.mark.parametrize(
    "options",
    ["--workload campus", "--workload patch", "--workload loss --fault restart-agent"],
)
def test_storm_over_vhost_user_keeps_versions_and_writes(directory, options):
    results = run_storm(directory, "--desktop-argument=--frontend=vhost-user", *options.split())
    assert results["summary"]["array"]["image_reads"] > 0
