"""Boot sets on real daemons: preloading, `image warm` and `diagnose --all-hosts`."""

import random

import pytest

from local_cluster import BLOCK_SIZE, MIB, connect_nbd, make_image_bytes
from processes import wait_until

CONTENT = make_image_bytes(16 * MIB)
BOOT_BLOCKS = random.Random(1).sample(range(len(CONTENT) // BLOCK_SIZE), 100)
DIAGNOSE = ["diagnose", "--all-hosts", "--min-free-space", "1MiB"]


@pytest.fixture(autouse=True)
def publish_image(cluster):
    cluster.publish_image("lab", CONTENT)
    cluster.start_array()


def boot_desktop(cluster, desktop_id, agent):
    with connect_nbd(cluster.create_desktop(desktop_id, "lab", agent=agent)) as disk:
        for block_index in BOOT_BLOCKS:
            offset = block_index * BLOCK_SIZE
            assert disk.pread(BLOCK_SIZE, offset) == CONTENT[offset:offset + BLOCK_SIZE]
    cluster.run_desktop_command("delete", desktop_id, agent=agent, expected_code=None)


def wait_for_success(cluster, *arguments):
    wait_until(lambda: cluster.run_command(*arguments, expected_code=None).returncode == 0)


def list_failed_checks(cluster, *options):
    report = cluster.run_json_command(*DIAGNOSE, *options, expected_code=1)
    return {check["name"]: check["detail"] for check in report["checks"] if not check["ok"]}


def wait_for_profile(cluster):
    def has_profile():
        report = cluster.run_json_command("image", "warm", "--check", expected_code=None)[0]
        return report["has_boot_set"]

    wait_until(has_profile)


def test_pilot_boot_prepares_another_host_for_a_boot_without_nodes(cluster):
    cluster.environment["BOOTCACHE_PRELOAD"] = "true"
    cluster.start_hosts(2, agent_options=["--no-readahead"])
    boot_desktop(cluster, "pilot", cluster.agents[0])
    wait_for_profile(cluster)
    wait_for_success(cluster, "image", "warm", "--check")
    cluster.run_command(*DIAGNOSE)

    for node in cluster.nodes:
        node.kill()
    agent = cluster.agents[1]
    agent.restart()
    read_count = cluster.array.count_data_reads()
    boot_desktop(cluster, "student", agent)

    assert cluster.array.count_data_reads() == read_count
    assert agent.get_metric("bootcache_cluster_fallback_reads_total") == 0


@pytest.mark.parametrize("has_order", [False, True])
def test_diagnose_checks_a_superseded_version_that_a_desktop_boots(cluster, has_order):
    cluster.publish_image("lab", make_image_bytes(MIB, seed=2))
    cluster.start_hosts(2)
    cluster.run_command("image", "warm")
    cluster.run_command(*DIAGNOSE)
    cluster.create_desktop("exam", "lab" if has_order else "lab@1", "--label", "B12")
    if has_order:
        cluster.run_desktop_command("reset", "--label", "B12", "--all-hosts", "--image", "lab@1")

    assert "bootcache image warm lab@1" in list_failed_checks(cluster)["lab@1"]
    cluster.run_command("image", "warm", "lab@1")
    cluster.run_command(*DIAGNOSE)


def test_host_preloads_the_boot_set_of_a_pending_assignment(cluster):
    cluster.environment["BOOTCACHE_PRELOAD"] = "true"
    trace_path = cluster.directory / "boot.trace"
    trace_path.write_text("issue_us,complete_us,op,offset,length\n1,2,read,0,65536\n")
    cluster.run_command("image", "profile", "lab", "--trace", trace_path)
    cluster.publish_image("lab", make_image_bytes(MIB, seed=2))
    cluster.start_hosts()
    with connect_nbd(cluster.create_desktop("running", "lab", "--label", "B12")):
        cluster.run_desktop_command("reset", "--label", "B12", "--all-hosts", "--image", "lab@1")
        wait_for_success(cluster, "image", "warm", "--check", "lab@1")
        wait_for_success(cluster, *DIAGNOSE)


def test_warm_loads_boot_sets_while_preloading_is_off(cluster):
    cluster.start_hosts(2)
    assert "no profile" in list_failed_checks(cluster)["lab@1"]
    cluster.run_command("image", "warm")
    assert "no profile" in cluster.run_command(*DIAGNOSE).stdout

    boot_desktop(cluster, "pilot", cluster.agents[0])
    wait_for_profile(cluster)
    assert "host2" in cluster.run_command("image", "warm", "--check", expected_code=1).stderr
    assert "image warm" in list_failed_checks(cluster)["host host2"]

    assert cluster.run_json_command("image", "warm")[0]["loaded_host_count"] == 2
    cluster.agents[1].restart()
    cluster.run_command("image", "warm", "--check")
    cluster.run_command(*DIAGNOSE)


def test_boot_set_that_does_not_fit_is_reported(cluster):
    cluster.start_hosts()
    cluster.start_hosts(agent_options=["--memory", "8MiB", "--disk", 0])
    boot_desktop(cluster, "pilot", cluster.agents[0])
    wait_for_profile(cluster)

    error = cluster.run_command("image", "warm", expected_code=1).stderr
    assert "host2" in error and "--disk" in error and "host1" not in error


def test_diagnose_names_hosts_that_are_down_or_lack_space_unless_drained(cluster):
    cluster.start_hosts(3)
    boot_desktop(cluster, "pilot", cluster.agents[0])
    wait_for_profile(cluster)
    cluster.run_command("image", "warm")
    failures = list_failed_checks(cluster, "--min-free-space", "1000TiB")
    assert list(failures) == ["host host1", "host host2", "host host3"]
    assert "free space" in failures["host host1"]

    cluster.nodes[1].kill()
    cluster.agents[2].kill()
    failures = list_failed_checks(cluster)
    assert list(failures) == ["host host2", "host host3"]
    assert "the node is down" in failures["host host2"]
    assert "the agent is down" in failures["host host3"]

    cluster.run_command("host", "drain", "host2")
    cluster.run_command("host", "drain", "host3")
    cluster.run_command(*DIAGNOSE)


def test_agent_that_is_down_fails_the_check_but_not_warming(cluster):
    cluster.start_hosts(2)
    boot_desktop(cluster, "pilot", cluster.agents[0])
    wait_for_profile(cluster)
    cluster.agents[1].kill()

    assert "host2" in cluster.run_command("image", "warm").stderr
    assert "host2" in cluster.run_command("image", "warm", "--check", expected_code=1).stderr
