"""Restores that reach no daemon, and what removals know about hosts."""

import shutil
import time

import pytest

from desktop_disk import read_disk
from local_cluster import MIB, make_image_bytes
from processes import wait_until
from releases import get_release_program

CONTENTS = {seed: make_image_bytes(MIB, seed=seed) for seed in range(1, 5)}


@pytest.fixture(autouse=True)
def create_backup(cluster):
    cluster.publish_image("lab", CONTENTS[1])
    cluster.start_hosts(1, roles=["agent"])
    shutil.copytree(cluster.repository, cluster.directory / "backup")


def restore_backup(cluster, *options):
    shutil.rmtree(cluster.repository)
    shutil.copytree(cluster.directory / "backup", cluster.repository)
    return cluster.run_command("cluster", "restore", *options)


def restart_with_restored_catalog(cluster, agent):
    # An agent adopts a restored catalog without a restart only if it reads it within 1 s.
    copy_path = agent.storage_directory / "catalog"
    wait_until(lambda: copy_path.read_bytes() == (cluster.repository / "catalog").read_bytes())
    agent.restart()


def restore_with_stopped_agents(cluster, *options, published_seeds=()):
    for agent in cluster.agents:
        agent.stop()
    restore_backup(cluster, *options)
    for seed in published_seeds:
        cluster.publish_image("lab", CONTENTS[seed])
    for agent in cluster.agents:
        agent.start()
        restart_with_restored_catalog(cluster, agent)


def prune_image(cluster):
    attempts = cluster.run_json_command("image", "prune", "lab", "--keep", 1)
    return {attempt["version"]: attempt["result"] for attempt in attempts}


def replace_data_directory(agent):
    agent.stop()
    shutil.rmtree(agent.storage_directory)
    agent.start()


def accept_data_directory(cluster, agent):
    cluster.run_command("host", "add", agent.name, "--agent", agent.port.address, "--replace")


def test_lost_host_keeps_its_desktop_and_version(cluster):
    cluster.start_hosts(1, roles=["agent"])
    uri = cluster.create_desktop("desktop", "lab", agent=cluster.agents[1])
    assert read_disk(uri) == CONTENTS[1]
    cluster.publish_image("lab", CONTENTS[2])

    restore_with_stopped_agents(cluster, "--confirm-hosts")

    assert read_disk(uri) == CONTENTS[1]
    assert "host2" in cluster.run_command("status", expected_code=1).stderr
    assert cluster.publish_image("lab", CONTENTS[3])["version"] == 3
    cluster.run_command("status")
    assert prune_image(cluster) == {1: "kept"}

    cluster.run_desktop_command("delete", "desktop", agent=cluster.agents[1])
    cluster.run_command("host", "remove", "host2")
    cluster.agents[1].stop()
    assert prune_image(cluster) == {1: "removed"}
    cluster.run_command("status")


def test_content_in_use_is_kept_under_another_number(cluster):
    for seed in (2, 3):
        cluster.publish_image("lab", CONTENTS[seed])
    uri = cluster.create_desktop("desktop", "lab")
    assert read_disk(uri) == CONTENTS[3]

    restore_with_stopped_agents(cluster, "--confirm-hosts", published_seeds=[3, 4])

    assert prune_image(cluster) == {1: "removed", 2: "kept"}
    assert read_disk(uri) == CONTENTS[3]


def test_pinned_number_does_not_boot_other_content(cluster):
    cluster.publish_image("lab", CONTENTS[2])
    uri = cluster.create_desktop("desktop", "lab", "--label", "A")
    cluster.run_command("desktop", "reset", "--label", "A", "--all-hosts", "--image", "lab@2")
    order_time = time.time()
    wait_until(lambda: time.time() > order_time + 1)

    restore_with_stopped_agents(cluster, published_seeds=[3])

    with pytest.raises(ConnectionError):
        read_disk(uri)
    cluster.run_desktop_command("reset", "desktop", "--image", "lab@2")
    assert read_disk(uri) == CONTENTS[3]


@pytest.mark.parametrize("is_recorded_in_catalog", [False, True])
def test_replaced_data_directory_delays_a_removal(cluster, is_recorded_in_catalog):
    agent = cluster.agents[0]
    if is_recorded_in_catalog:
        cluster.run_command("image", "promote", "lab@1")
        agent.stop()
    else:
        cluster.start_hosts(1, roles=["agent"])
        path = cluster.agents[1].storage_directory / "known-directories-v1.json"
        wait_until(lambda: path.exists() and "host1" in path.read_text())
        agent.stop()
        cluster.agents[1].restart()
    shutil.rmtree(agent.storage_directory)
    agent.start()
    cluster.publish_image("lab", CONTENTS[2])

    assert read_disk(cluster.create_desktop("desktop", "lab")) == CONTENTS[2]
    assert prune_image(cluster) == {1: "pending"}

    cluster.run_command("host", "add", "host1", "--agent", agent.port.address, "--replace")
    assert prune_image(cluster) == {1: "removed"}


def test_commands_name_a_reinstalled_host_and_the_remedy(cluster):
    cluster.start_hosts(1, roles=["agent"])
    agent = cluster.agents[0]
    cluster.publish_image("lab", CONTENTS[2])
    replace_data_directory(agent)
    remedy = f"host add host1 --agent {agent.port.address} --replace"

    for command, exit_code in (("diagnose --all-hosts", 1), ("image remove lab@1", 1),
                               ("image prune lab --keep 1", 0), ("image remove --pending", 0),
                               ("host remove host1", 0), ("diagnose --all-hosts", 1)):
        result = cluster.run_command(*command.split(), expected_code=exit_code)
        assert remedy in result.stdout + result.stderr, command

    accept_data_directory(cluster, agent)
    assert remedy not in cluster.run_command("diagnose", "--all-hosts", expected_code=1).stdout
    assert prune_image(cluster) == {1: "removed"}


def test_replace_without_a_change_keeps_the_directory_id(cluster):
    cluster.publish_image("lab", CONTENTS[2])
    accept_data_directory(cluster, cluster.agents[0])

    replace_data_directory(cluster.agents[0])

    assert prune_image(cluster) == {1: "pending"}


def test_refused_removal_records_the_directory_id(cluster):
    agent = cluster.agents[0]
    assert read_disk(cluster.create_desktop("desktop", "lab")) == CONTENTS[1]
    agent.stop()
    cluster.publish_image("lab", CONTENTS[2])
    agent.start()
    assert prune_image(cluster) == {1: "kept"}

    replace_data_directory(agent)

    assert prune_image(cluster) == {1: "pending"}


@pytest.mark.parametrize("loses_disk, expected_result", [(False, "removed"), (True, "pending")])
def test_host_that_is_added_again_gets_one_new_directory(cluster, loses_disk, expected_result):
    cluster.start_hosts(1, roles=["agent"])
    agent, peer = cluster.agents
    cluster.publish_image("lab", CONTENTS[2])
    cluster.run_command("host", "remove", "host1")
    agent.stop()
    shutil.rmtree(agent.storage_directory)
    cluster.run_command("host", "add", "host1", "--agent", agent.port.address)
    agent.start()
    path = peer.storage_directory / "known-directories-v1.json"
    wait_until(lambda: "host1@" in path.read_text())

    if loses_disk:
        replace_data_directory(agent)

    assert prune_image(cluster) == {1: expected_result}


def test_restore_keeps_an_accepted_data_directory(cluster):
    cluster.publish_image("lab", CONTENTS[2])
    shutil.copytree(cluster.repository, cluster.directory / "backup", dirs_exist_ok=True)
    replace_data_directory(cluster.agents[0])
    accept_data_directory(cluster, cluster.agents[0])
    cluster.publish_image("lab", CONTENTS[3])

    restore_backup(cluster)
    restart_with_restored_catalog(cluster, cluster.agents[0])

    assert prune_image(cluster) == {1: "removed"}


def test_restore_keeps_a_renamed_host(cluster):
    node, agent = cluster.register_host()
    shutil.copytree(cluster.repository, cluster.directory / "backup", dirs_exist_ok=True)
    cluster.run_command("host", "remove", "host2", "--force")
    cluster.run_command("host", "add", "after", "--node", node.port.address,
                        "--agent", agent.port.address)
    cluster.publish_image("lab", CONTENTS[2])

    restore_backup(cluster)

    assert [host["name"] for host in cluster.run_json_command("host", "list")] == ["after", "host1"]


def test_host_remove_with_a_wrong_key_keeps_the_host(cluster):
    key_path = cluster.directory / "other.key"
    cluster.run_command("cluster", "init", "--array-reads-per-second", 100, "--key-file", key_path,
                        "--repository", cluster.directory / "other")

    cluster.run_command("host", "remove", "host1", "--key-file", key_path, expected_code=1)

    assert len(cluster.run_json_command("host", "list")) == 1


def test_previous_release_follows_a_restore_that_reserves_numbers(cluster):
    daemons = cluster.register_host()
    for daemon in daemons:
        daemon.arguments[0] = get_release_program("0.4.0")
        daemon.start()
    shutil.copytree(cluster.repository, cluster.directory / "backup", dirs_exist_ok=True)
    cluster.publish_image("lab", CONTENTS[2])
    cluster.agents[0].stop()

    restore_backup(cluster)

    # That release reports its last catalog read, which may precede the restore's last record.
    wait_until(lambda: "restart" in cluster.run_command("status", expected_code=1).stdout)
    for daemon in daemons:
        daemon.restart()
    assert cluster.publish_image("lab", CONTENTS[3])["version"] == 3
    assert read_disk(cluster.create_desktop("desktop", "lab", agent=daemons[1])) == CONTENTS[3]
    # That record is the one with which `cluster init` has enabled leases.
    log = daemons[1].read_log().replace("catalog_record_skipped sequence_number=2 ", "")
    assert "catalog_record_skipped" not in log


def test_restore_without_a_running_daemon_delays_removals_until_confirmed(cluster):
    agent = cluster.agents[0]
    cluster.publish_image("lab", CONTENTS[2])
    agent.stop()
    shutil.rmtree(cluster.repository)
    shutil.copytree(cluster.directory / "backup", cluster.repository)
    agent.start()  # It has the lost record, but may have been off while a host was added.

    assert "--confirm-hosts" in cluster.run_command("cluster", "restore").stderr
    restart_with_restored_catalog(cluster, agent)
    cluster.publish_image("lab", CONTENTS[3])
    assert read_disk(cluster.create_desktop("desktop", "lab")) == CONTENTS[3]
    assert prune_image(cluster) == {1: "pending"}

    # The running agent cannot vouch for the first restore.
    assert "--confirm-hosts" in restore_backup(cluster).stderr
    restart_with_restored_catalog(cluster, agent)
    cluster.publish_image("lab", CONTENTS[3])
    assert prune_image(cluster) == {1: "pending"}

    cluster.run_command("cluster", "restore", "--confirm-hosts")
    assert "Removed lab@1" in cluster.run_command("image", "remove", "--pending").stdout
    cluster.run_command("status")


def test_running_lost_host_is_asked_despite_a_confirmation(cluster):
    cluster.agents[0].stop()
    cluster.start_hosts(1, roles=["agent"])
    assert read_disk(cluster.create_desktop("desktop", "lab", agent=cluster.agents[1]))
    restore_backup(cluster)
    cluster.run_command("cluster", "restore", "--confirm-hosts")
    wait_until((cluster.agents[1].storage_directory / "superseded-catalogs").exists)
    cluster.agents[0].start()

    cluster.publish_image("lab", CONTENTS[2])

    assert "host2" in [host["name"] for host in cluster.run_json_command("host", "list")]


@pytest.mark.parametrize("is_in_backup", [False, True])
def test_second_restore_keeps_a_retired_host_removed(cluster, is_in_backup):
    cluster.start_hosts(1, roles=["agent"])
    agent, retired_agent = cluster.agents
    if is_in_backup:
        shutil.copytree(cluster.repository, cluster.directory / "backup", dirs_exist_ok=True)
    cluster.publish_image("lab", CONTENTS[2])
    restore_backup(cluster)
    for daemon in cluster.agents:
        restart_with_restored_catalog(cluster, daemon)
    cluster.run_command("host", "remove", "host2")
    retired_agent.stop()
    cluster.publish_image("lab", CONTENTS[3])

    restore_backup(cluster)
    catalog = (cluster.repository / "catalog").read_bytes()
    wait_until(lambda: catalog.startswith((agent.storage_directory / "catalog").read_bytes()))
    agent.restart()

    cluster.publish_image("lab", CONTENTS[4])
    cluster.run_command("status")
    assert prune_image(cluster) == {1: "removed"}


def test_replace_keeps_the_directory_id_of_a_stopped_agent(cluster):
    agent = cluster.agents[0]
    cluster.publish_image("lab", CONTENTS[2])
    agent.stop()
    accept_data_directory(cluster, agent)

    shutil.rmtree(agent.storage_directory)
    agent.start()

    assert prune_image(cluster) == {1: "pending"}


def test_removal_refuses_the_answer_of_an_unsupported_agent(cluster):
    cluster.publish_image("lab", CONTENTS[2])
    [agent] = cluster.register_host(roles=["agent"])
    agent.arguments[0] = get_release_program("0.3.0")
    agent.start()

    result = cluster.run_command("image", "remove", "lab@1", expected_code=1)

    assert "older than release 0.4.0" in result.stderr
