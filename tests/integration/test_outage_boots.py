"""`cluster init --outage-boots`, and the commands that report during an array outage."""

import json
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from linux_guest import publish_guest_image
from local_cluster import connect_nbd, make_image_bytes
from private_libvirt import PrivateLibvirt, can_create_namespaces
from releases import get_release_program
from test_libvirt import boot_guest, define_guest

LEASE_SECONDS = 1
VERSION_1, VERSION_2 = make_image_bytes(seed=1), make_image_bytes(seed=2)


@pytest.fixture
def site(cluster):
    """Three hosts with outage boots, which read the repository through `cluster.array`."""
    cluster.publish_image("base", VERSION_1)
    cluster.run_command("cluster", "init", "--outage-boots")
    cluster.start_array()
    cluster.start_hosts(3)
    yield cluster
    cluster.array.resume()


def get_error(site, *arguments):
    return site.run_command(*arguments, expected_code=1).stderr


def read_first_block(uri):
    with connect_nbd(uri) as disk:
        return disk.pread(4096, 0)


@pytest.mark.release_only
def test_libvirt_guest_boots_the_current_version_in_an_outage(site):
    if not can_create_namespaces():
        pytest.skip("this machine does not permit user namespaces")
    publish_guest_image(site, version=1)
    libvirt = PrivateLibvirt(site, "libvirt")
    define_guest(site, libvirt, "nbd")
    publish_guest_image(site, version=2)
    site.run_command("image", "warm", "linux")
    site.array.pause()
    time.sleep(LEASE_SECONDS)

    assert boot_guest(site, libvirt).wait_for_verification() == {2}

    assert [boot["began_in_outage"] for boot in site.run_json_command("boot", "list")] == [True]


def test_commands_report_an_outage_and_its_boots(site):
    site.run_command("image", "warm", "base")
    read_first_block(site.create_desktop("before", "base"))
    site.publish_image("base", VERSION_2)
    site.run_command("image", "warm", "base")
    uri = site.create_desktop("during", "base", agent=site.agents[1])
    site.array.pause()
    time.sleep(LEASE_SECONDS)
    assert read_first_block(uri) == VERSION_2[:4096]

    def run_command(command):
        arguments = [*command.split(), "--repository", site.array.uri]
        return site.run_command(*arguments, expected_code=None)

    commands = ["boot list", "status --json", "diagnose --json", "diagnose --json --all-hosts"]
    with ThreadPoolExecutor() as executor:
        boots, status, *diagnoses = executor.map(run_command, commands)

    assert boots.returncode == 0 and "is used instead" in boots.stderr
    rows = {line.split()[2]: line for line in boots.stdout.splitlines()[1:3]}
    assert ",outage" in rows["during"] and ",outage" not in rows["before"]
    assert status.returncode == 1
    assert json.loads(status.stdout)["outage_boots"] == {
        "enabled": True, "voter_count": 3, "ready_voter_count": 3, "boot_count": 1
    }
    for diagnosis in diagnoses:
        checks = {check["name"]: check for check in json.loads(diagnosis.stdout)["checks"]}
        assert not checks["repository"]["ok"]
        assert checks["outage boots"]["ok"]
        assert "began in an outage: 1" in checks["outage boots"]["detail"]


def test_change_without_a_majority_fails_and_says_what_it_has_stored(site):
    site.create_desktop("guest", "base", "--label", "B12")
    for agent in site.agents[1:]:
        agent.kill()
    source = site.directory / "patched.raw"
    source.write_bytes(VERSION_2)
    site.run_command("image", "publish", "other", source, "--staged")

    assert "other@1 as the current" in get_error(site, "image", "promote", "other@1")
    error = get_error(site, "image", "publish", "base", source)
    assert "base@2 as the current version is stored" in error and "only 1 of 3 agents" in error
    assert "base@1 as the current" in get_error(site, "image", "rollback", "base")
    assert "already made base@1 current" in get_error(site, "image", "rollback", "base")
    error = get_error(site, "desktop", "reset", "--label", "B12", "--all-hosts")
    assert "the order is stored" in error
    for _ in range(2):
        error = get_error(site, "desktop", "reset", "guest", "--image", "base@2")
        assert "the assignment is stored" in error

    site.agents[1].start()
    site.run_command("image", "promote", "base@1")
    site.run_desktop_command("reset", "guest", "--image", "base@2")

    site.run_command("cluster", "init", "--outage-boots=false")
    site.agents[1].kill()
    site.run_command("image", "promote", "base@2")


@pytest.mark.parametrize("command", ["remove --force", "add --site north"])
def test_removed_or_moved_majority_needs_a_confirmation(site, command):
    for agent in site.agents[:2]:
        agent.kill()
    for agent in site.agents[:2]:
        site.run_command("host", *command.split(), agent.name)
    assert "--confirm-agents-stopped" in get_error(site, "image", "promote", "base@1")

    site.run_command("cluster", "init", "--confirm-agents-stopped")

    site.run_command("image", "promote", "base@1")


def test_change_needs_no_agent_that_was_running_when_it_moved_to_a_remote_site(site):
    for agent in site.agents[:2]:
        site.run_command("host", "add", agent.name, "--site", "north")
    for agent in site.agents[:2]:
        agent.kill()

    site.publish_image("base", VERSION_2)


def test_desktop_is_created_right_after_its_host_is_added_again(site):
    agent = site.agents[0]
    [host] = [host for host in site.run_json_command("host", "list") if host["name"] == agent.name]
    site.run_command("host", "remove", agent.name)
    result = site.run_desktop_command("create", "guest", "--image", "base", expected_code=1)
    assert "host add" in result.stderr

    site.run_command("host", "add", agent.name, "--agent", host["agent"])

    site.create_desktop("guest", "base")


def test_only_a_repository_without_leases_accepts_commands_of_release_0_4(cluster):
    def run_old_init(reads_per_second):
        arguments = ["cluster", "init", "--array-reads-per-second", str(reads_per_second)]
        return subprocess.run([get_release_program("0.4.0"), *arguments], env=cluster.environment,
                              capture_output=True, text=True)

    assert "upgrade bootcache" in run_old_init(1000).stderr
    shutil.rmtree(cluster.repository)
    assert run_old_init(1000).returncode == 0
    cluster.run_command("cluster", "init")
    cluster.publish_image("base", VERSION_1)
    assert run_old_init(2000).returncode == 0

    cluster.run_command("cluster", "init", "--outage-boots=false")

    assert "upgrade bootcache" in run_old_init(3000).stderr


def test_release_0_4_confirms_changes_but_neither_votes_nor_writes(site):
    program = get_release_program("0.4.0")
    for agent in site.agents[1:]:
        agent.stop()
        agent.arguments[0] = program
        agent.start()
    site.publish_image("base", VERSION_2)

    result = subprocess.run(
        [program, "image", "rollback", "base"], env=site.environment, capture_output=True, text=True
    )

    assert result.returncode == 1 and "upgrade bootcache" in result.stderr
    assert "1 of 3 agents can vote" in site.run_command("status").stdout
    uri = site.create_desktop("guest", "base")
    site.array.pause()
    time.sleep(LEASE_SECONDS)
    with ThreadPoolExecutor() as executor:
        read = executor.submit(read_first_block, uri)
        site.agents[0].wait_for_log("catalog_unavailable")
        has_booted = site.agents[0].get_metric("bootcache_agent_boots_total") > 0
        site.array.resume()
    assert not has_booted and read.result() == VERSION_2[:4096]
