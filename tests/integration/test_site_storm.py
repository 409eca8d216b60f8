"""scripts/site_storm, with processes on loopback addresses as its machines."""

import json
import os
import subprocess
import sys
import time

import pytest

from processes import BINARY_DIRECTORY, PROJECT_DIRECTORY, TIMEOUT_SECONDS, Process

DRIVER = [sys.executable, "-B", PROJECT_DIRECTORY / "scripts/site_storm",
          "--bench", BINARY_DIRECTORY / "bootcache-bench",
          "--product", f"new={BINARY_DIRECTORY}/bootcache"]


def run_driver(*arguments):
    return subprocess.run([*DRIVER, *map(str, arguments)], capture_output=True, text=True,
                          timeout=TIMEOUT_SECONDS)


def test_schedule_has_no_gaps_and_a_control_inherits_its_storm():
    output = run_driver("schedule", "cold,campus,nbd,first=60", "control", "limit,herd,setup=9")
    assert [line.split() for line in output.stdout.splitlines()[1:]] == [
        ["01-cold-campus-new-nbd", "0", "20", "144"],
        ["02-control-campus-new-nbd", "144", "149", "258"],
        ["03-limit-herd", "258", "267", "301"],
    ]


def test_schedule_gives_the_absolute_times_of_the_patch_and_the_faults():
    output = run_driver("schedule", "--start-at=1000",
                        "prepared,dense,patch=100,first=60,pause-array=30+12,kill-tenth=5")
    assert [line.split() for line in output.stdout.splitlines()[1:]] == [
        ["01-prepared-dense-new-vhost-user-kill-tenth-pause-array", "1000", "1325", "1489"],
        ["patch", "1225"],
        ["kill-tenth", "1330", "1330"],
        ["pause-array", "1355", "1367"],
    ]


def test_bundle_has_every_library_but_the_c_library(directory):
    assert run_driver("bundle", "limit", "--bundle-directory", directory).returncode == 0
    libraries = subprocess.check_output(["ldd", directory / "products/new/bootcache"], text=True,
                                        env={"LD_LIBRARY_PATH": directory / "lib"})
    assert f"=> {directory}/lib/libstdc++.so" in libraries
    assert f"=> {directory}/lib/libc.so" not in libraries
    assert (directory / "traces/xfce.layout.zst").exists()


def test_first_array_machine_refuses_to_start_without_its_repositories(directory):
    (directory / "key").touch()
    result = run_driver("array", "cold", "--start-at=1", "--key-file", directory / "key",
                        "--repository-directory", directory)
    assert result.returncode == 2
    assert "run `publish`" in result.stderr


@pytest.mark.parametrize("steps, message", [
    ("cold,old", "unknown field 'old'"),
    ("campus", "has no state"),
    ("limit control", "must follow a storm"),
    ("cold,campus control,herd", "must follow a storm"),
    ("prepared,setup=10", "setup must be longer"),
    ("cold,dense,patch=10", "patch requires"),
    ("cold,pause-array=10", "unknown field 'pause-array=10'"),
    ("cold,first=10,timeout=10,pause-nodes=15+5", "must end before the step"),
    ("limit,kill-tenth=1", "has no daemon"),
])
def test_invalid_step_is_a_usage_error(steps, message):
    result = run_driver("schedule", *steps.split())
    assert result.returncode == 2
    assert message in result.stderr


@pytest.mark.release_only
def test_series_completes_although_a_host_is_missing(directory, cluster):
    network = f"127.{1 + os.getpid() // 256 % 250}.{os.getpid() % 256}"
    arguments_path = directory / "arguments"
    arguments_path.write_text(f"""
        --key-file {cluster.key_file} --work-directory {directory}/work
        --hosts 3 --host-address {network}.{{}} --first-host-number 10
        --arrays 3 --array-address {network}.{{}} --first-array-number 1
        --scale small --desktops 6 --window 1 --output-directory {directory}/output
        --workload-argument=--think-time=0.1s --workload-argument=--boot-size=4MiB
        --agent-argument=--memory=64MiB --node-argument=--memory=64MiB
        cold,campus,setup=4,timeout=12 control,nbd,setup=1,timeout=8,restart-all=0  # Two steps
        limit,campus,setup=1,timeout=8""")
    site = f"@{arguments_path}"
    assert (result := run_driver("publish", site)).returncode == 0, result.stderr
    start_time = int(time.time()) + 1
    machines = [Process([*DRIVER, role, site, "--index", index, "--start-at", start_time],
                        directory / f"{role}-{index}.log")
                for role, count in (("array", 3), ("host", 2)) for index in range(count)]
    try:
        for machine in machines:
            machine.spawn()
        for machine in machines:
            assert machine.wait_for_exit() == 0, machine.read_log()
    finally:
        for machine in filter(Process.is_running, machines):
            machine.stop()

    report = directory / "report"
    summary = run_driver("report", site, "--input-directory", directory / "output",
                         "--output-directory", report).stdout
    assert "0 errors, 2 incomplete boots" in summary
    results = json.loads((report / "01-cold-campus-new-vhost-user.json").read_text())
    assert results["system"] == "bootcache+vhost-user"
    assert sorted((array["reads_per_second"], array["image_reads"] > 0,
                   array["repository_reads"] > 0) for array in results["arrays"]) == [
        (0, False, True), (7500, True, False), (7500, True, False)]
    for run in ("replay", "limit"):
        assert [boot["is_complete"] for boot in results[run]["boots"]] == [True] * 4
    for machine in results["replay"]["machines"]:
        assert machine["fetched_blocks"] >= machine["needed_blocks"] > 0
        assert sum(sample["agent_ms"] for sample in machine["samples"]) > 0
    assert "| Limit | 4 |" in (report / "02-control-campus-new-nbd-restart-all.md").read_text()
    assert "NOT healthy" in summary, "the missing host's daemons never start"
