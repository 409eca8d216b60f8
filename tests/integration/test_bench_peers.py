"""The QEMU-based systems that the benchmark compares with bootcache."""

import json

import pytest

from test_bench import run_bench
from test_bench_storm import SITE, run_storm

BLOCK_SIZED_CLUSTERS = ["--peer-cluster-size", "64KiB"]


def test_each_cache_level_of_a_sweep_reduces_array_reads(directory):
    systems = ["tiered", "per-host", "direct"]
    output = run_bench(
        "sweep", *SITE, *BLOCK_SIZED_CLUSTERS, "--system", ",".join(systems), "--runs", 1,
        "--directory", directory, "--output-directory", directory,
    ).stdout
    assert output.splitlines()[0].split() == ["System", *systems]
    tiered, per_host, direct = (
        json.loads((directory / f"{system}-1.json").read_text())["summary"]["array"]
        for system in systems
    )
    assert tiered["blocks_read_twice"] == 0
    assert per_host["common_blocks_read_twice"] == per_host["common_blocks"] > 0
    assert tiered["floor"] <= tiered["reads"] < per_host["reads"] < direct["reads"]


@pytest.mark.parametrize(
    "system, frontend",
    [("per-host", "nbd"), ("per-host", "vhost-user"), ("bootcache", "vhost-user")],
)
def test_warm_host_serves_common_blocks_from_its_cache(directory, system, frontend):
    storm_directory = directory / "a,b %41"
    storm_directory.mkdir()
    options = ["--system", system, "--frontend", frontend, "--cache-state", "warm"]
    results = run_storm(storm_directory, *options, *BLOCK_SIZED_CLUSTERS)
    assert results["system"].endswith("+vhost-user") == (frontend == "vhost-user")
    assert results["replay"]["read_back_bytes"] > 0
    assert results["summary"]["daemon_cpu_s_per_gib"] > 0
    array = results["summary"]["array"]
    needed_reads = array["image_reads"] - array["unneeded_blocks"]
    assert needed_reads <= array["floor"] - array["common_blocks"]
