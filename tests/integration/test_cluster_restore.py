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


def restore_backup(cluster):
    shutil.rmtree(cluster.repository)
    shutil.copytree(cluster.directory / "backup", cluster.repository)
    return cluster.run_command("cluster", "restore")


def restore_with_stopped_agents(cluster, published_seeds=()):
    for agent in cluster.agents:
        agent.stop()
    restore_backup(cluster)
    for seed in published_seeds:
        cluster.publish_image("lab", CONTENTS[seed])
    for agent in cluster.agents:
        agent.start()
        # An agent adopts a restored catalog without a restart only if it reads it within 1 s.
        copy_path = agent.storage_directory / "catalog"
        wait_until(lambda: copy_path.read_bytes() == (cluster.repository / "catalog").read_bytes())
        agent.restart()


def prune_image(cluster):
    attempts = cluster.run_json_command("image", "prune", "lab", "--keep", 1)
    return {attempt["version"]: attempt["result"] for attempt in attempts}


def test_lost_host_keeps_its_desktop_and_version(cluster):
    cluster.start_hosts(1, roles=["agent"])
    uri = cluster.create_desktop("desktop", "lab", agent=cluster.agents[1])
    assert read_disk(uri) == CONTENTS[1]
    cluster.publish_image("lab", CONTENTS[2])

    restore_with_stopped_agents(cluster)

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

    restore_with_stopped_agents(cluster, published_seeds=[3, 4])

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


def test_host_remove_with_a_wrong_key_keeps_the_host(cluster):
    key_path = cluster.directory / "other.key"
    cluster.run_command("cluster", "init", "--array-reads-per-second", 100, "--key-file", key_path,
                        "--repository", cluster.directory / "other")

    cluster.run_command("host", "remove", "host1", "--key-file", key_path, expected_code=1)

    assert len(cluster.run_json_command("host", "list")) == 1


def test_previous_release_follows_a_restore_that_reserves_numbers(cluster):
    daemons = cluster.register_host()
    for daemon in daemons:
        daemon.arguments[0] = get_release_program("0.3.0")
        daemon.start()
    shutil.copytree(cluster.repository, cluster.directory / "backup", dirs_exist_ok=True)
    cluster.publish_image("lab", CONTENTS[2])
    cluster.agents[0].stop()

    restore_backup(cluster)

    assert "restart" in cluster.run_command("status", expected_code=1).stdout
    for daemon in daemons:
        daemon.restart()
    assert cluster.publish_image("lab", CONTENTS[3])["version"] == 3
    assert read_disk(cluster.create_desktop("desktop", "lab", agent=daemons[1])) == CONTENTS[3]
    assert "catalog_record_skipped" not in daemons[1].read_log()
