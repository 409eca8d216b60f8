"""Small storms through real clusters. They check counts and bytes, never times."""

import json
import signal
import subprocess
import time

import pytest

from test_bench import BENCH, run_bench, wait_for_uri

SITE = (
    "--hosts 3 --desktops 9 --images 2 --window 1.5s --think-time 0.5s --image-size 64MiB "
    "--application-size 8MiB --boot-size 4MiB --hot-blocks 40 --scan-size 32MiB"
).split()
IMAGE_BLOCK_COUNT = 1024
USER_NAMESPACE = ["unshare", "--map-root-user"]


def run_storm(directory, *options, prefix=()):
    arguments = ["storm", *SITE, "--directory", directory, "--json", *options]
    results = json.loads(run_bench(*arguments, prefix=prefix).stdout)
    assert results["summary"]["is_correct"]
    assert results["summary"]["boot_time_s"]["count"] == 9
    assert not list(directory.iterdir())
    return results


def test_desktops_without_a_cache_reread_every_common_block(directory):
    array = run_storm(directory, "--system", "no-cache")["summary"]["array"]
    assert array["common_blocks_read_twice"] == array["common_blocks"] > 0


@pytest.mark.parametrize(
    "options",
    [
        "--workload campus",
        "--workload campus --versions 3",
        "--workload herd --cache-state profiled",
        "--workload hot --dedicated-nodes 2",
        "--workload eviction",
    ],
)
def test_storm_without_faults_reads_no_block_twice(directory, options):
    results = run_storm(directory, *options.split())
    summary = results["summary"]
    assert summary["array"]["image_reads"] >= summary["array"]["floor"] > 0
    assert summary["array"]["blocks_read_twice"] == 0
    assert summary["max_node_sent_bytes"] > 0
    assert results["sources"]["host_cache"]["bytes"] > 0


def test_storm_serves_every_live_version(directory):
    assert len(run_storm(directory, "--versions", "3")["arrays"][0]["exports"]) == 2 * 3


def test_dense_storm_reports_each_site_and_checks_the_updates(directory):
    results = run_storm(directory, "--workload", "dense", "--satellite-hosts", "1",
                        "--desktop-scan-size", "2MiB", "--desktop-update-size", "1MiB")
    summary = results["summary"]
    assert {name: site["io_wait_s"]["count"] for name, site in summary["sites"].items()} == {
        "main": 6, "satellite": 3}
    assert summary["bulk_time_s"]["count"] == 9
    assert results["replay"]["read_back_bytes"] == results["replay"]["written_bytes"] + 9 * 2**20


def test_warm_storm_reads_fewer_blocks_than_the_floor(directory):
    array = run_storm(directory, "--cache-state", "warm")["summary"]["array"]
    needed_reads = array["image_reads"] - array["unneeded_blocks"]
    assert needed_reads <= array["floor"] - array["common_blocks"]


def test_storm_after_image_warm_reads_no_image_block(directory):
    results = run_storm(directory, "--workload", "long-tail", "--cache-state", "image-warm")
    assert results["summary"]["array"]["image_reads"] == 0


def test_patch_storm_publishes_and_rolls_back(directory):
    results = run_storm(directory, "--workload", "patch")
    assert [action["name"] for action in results["actions"]] == ["publish", "rollback"]
    assert results["summary"]["array"]["publisher_reads"] >= IMAGE_BLOCK_COUNT


@pytest.mark.parametrize("command", ["publish", "verify"])
def test_maintenance_reads_the_throttled_array_but_not_the_desktops_images(directory, command):
    results = run_storm(directory, "--maintenance", command)
    assert [action["name"] for action in results["actions"]] == [f"maintenance-{command}"]
    assert results["summary"]["array"]["publisher_reads"] >= IMAGE_BLOCK_COUNT
    assert results["summary"]["array"]["blocks_read_twice"] == 0


def test_control_repeats_every_boot(directory):
    results = run_storm(directory, "--control", "--incompressible")
    assert results["control"]["read_bytes"] == results["replay"]["read_bytes"]
    assert results["summary"]["control"]["boot_time_s"]["count"] == 9
    assert results["summary"]["stolen_cores"]["count"] == 1


def test_prepared_storm_reads_no_block_of_the_pilot_boots(directory):
    results = run_storm(directory, "--cache-state", "prepared", "--tail-fraction", 0)
    assert results["cache_state"] == "prepared"
    array = results["summary"]["array"]
    assert array["image_reads"] == array["unneeded_blocks"]


def test_prepared_storm_without_nodes_uses_none(directory):
    summary = run_storm(directory, "--cache-state", "prepared-no-nodes")["summary"]
    assert summary["roles"]["node"]["cpu_time_s"] == 0


@pytest.mark.parametrize("state, expected_value", [("cold", "false"), ("just-published", "unset")])
def test_sweep_alternates_builds_and_only_cold_turns_preloading_off(
    directory, state, expected_value
):
    log_path, wrapper_path = directory / "agents.log", directory / "wrapper"
    wrapper_path.write_text(
        "#!/bin/sh\n"
        f'[ "$1" != agent ] || echo "${{BOOTCACHE_PRELOAD-unset}}" >>{log_path}\n'
        f'exec {BENCH.with_name("bootcache")} "$@"\n'
    )
    wrapper_path.chmod(0o755)
    output = run_bench(
        "sweep", *SITE, "--system", "bootcache", "--runs", 1, "--directory", directory,
        "--bootcache", f"old={wrapper_path},{BENCH.with_name('bootcache')}",
        "--cache-state", state, "--publish-lead-time", "100ms",
    ).stdout
    assert output.splitlines()[0].split() == ["System", "bootcache@old", "bootcache@2"]
    assert log_path.read_text().split() == [expected_value] * 3


@pytest.mark.parametrize(
    "fault", ["kill-all", "restart-node", "restart-agent", "restart-all", "pause-node"]
)
def test_storm_is_correct_through_a_process_fault(directory, fault):
    results = run_storm(directory, "--workload", "loss", "--fault", fault)
    assert results["actions"][0]["name"] == fault


@pytest.mark.parametrize("fault", ["isolate-host", "split-cluster", "slow-node"])
def test_storm_is_correct_through_a_network_fault(directory, fault):
    probe = [*USER_NAMESPACE, "--net", "sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward"]
    if subprocess.run(probe, capture_output=True).returncode != 0:
        pytest.skip("this machine does not allow private network namespaces")
    results = run_storm(directory, "--workload", "loss", "--fault", fault, prefix=USER_NAMESPACE)
    assert results["actions"][0]["name"] == fault


def test_results_of_separate_hosts_and_arrays_merge_into_one_report(cluster):
    def spawn_bench(name, subcommand, *options):
        output = ["--output", cluster.directory / f"{name}.json"]
        return cluster.spawn_process(name, [BENCH, subcommand, *output, *options])

    array_options = [*SITE, "--listen", "127.0.0.1:0", "--processes", 2, "--exempt-publisher",
                     "--separate-probes"]
    arrays = [spawn_bench(f"array-{index}", "array", *array_options) for index in range(2)]
    addresses = [wait_for_uri(array).removeprefix("nbd://") for array in arrays]
    repository_options = ["--repository", cluster.repository, "--key-file", cluster.key_file]
    run_bench("prepare", *SITE, *repository_options, "--array", *addresses)
    cluster.start_hosts(3)

    start_option = ["--start-at", int(time.time()) - 1]  # A late host still joins the storm.
    background_start_time = int(time.time()) + 3
    background = spawn_bench(
        "background", "background", "--array", *addresses, "--duration", 1,
        "--start-at", background_start_time,
    )
    replays = [
        spawn_bench(
            f"host-{index}", "replay", *SITE, *start_option, "--host-index", index,
            "--run-directory", agent.run_directory, "--agent-pid", agent.pid,
        )
        for index, agent in enumerate(cluster.agents)
    ]
    assert background.wait_for_exit() == 0, background.read_log()
    assert time.time() >= background_start_time
    for process in replays:
        assert process.wait_for_exit() == 0, process.read_log()
    assert "late_start" in replays[0].read_log()
    for array in arrays:
        array.send_signal(signal.SIGTERM)
        assert array.wait_for_exit() == 0

    paths = sorted(cluster.directory.glob("*.json"))
    summary = json.loads(run_bench("merge", "--json", *paths).stdout)["summary"]
    assert summary["boot_time_s"]["count"] == 9
    assert summary["array"]["reads_per_second"] == 4500
    assert summary["array"]["image_reads"] >= summary["array"]["floor"] > 0
    assert summary["array"]["blocks_read_twice"] == 0
    assert summary["roles"]["agent"]["daemon_count"] == 3
    assert "3 incomplete desktops" in run_bench("merge", *paths[:-1], expected_code=1).stdout
    assert "included twice" in run_bench("merge", *paths, paths[-1], expected_code=2).stderr
