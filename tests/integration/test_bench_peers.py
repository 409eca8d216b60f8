"""The QEMU-based systems that the benchmark compares with bootcache."""

import json
import subprocess
from pathlib import Path

import pytest

from image_mount import requires_fuse
from processes import TIMEOUT_SECONDS
from test_bench import BENCH, run_bench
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


@requires_fuse
@pytest.mark.parametrize("frontend", ["qemu-nbd", "file", "file-direct"])
def test_storm_through_qemu_verifies_its_bytes_and_leaves_no_mount(directory, frontend):
    results = run_storm(directory, "--frontend", frontend, "--cache-state", "warm")
    assert results["replay"]["read_back_bytes"] > 0
    assert any(daemon["role"] == "qemu" and daemon["cpu_time_s"] > 0
               for daemon in results["daemons"])
    assert str(directory) not in Path("/proc/self/mountinfo").read_text()


def test_local_copy_keeps_writes_private_and_never_reads_the_array(directory):
    results = run_storm(directory, "--system", "local-copy", "--control", "--threads", 2)
    assert results["replay"]["read_back_bytes"] > 0
    assert results["summary"]["array"]["reads"] == 0


def test_hit_benchmark_times_every_server(directory):
    script = Path(__file__).parents[2] / "scripts/benchmark_hits.py"
    output = subprocess.check_output(
        [script, "--bootcache", BENCH.with_name("bootcache"), "--directory", directory]
        + ["--runs", "1", "--reads", "100", "--image-mib", "4"],
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    microseconds = {row.split()[0]: float(row.split()[1]) for row in output.splitlines()[1:]}
    assert list(microseconds) == ["bootcache", "qemu-storage-daemon", "local-file"]
    assert microseconds["bootcache"] > 0
    assert not list(directory.iterdir())
