"""`image pin` and `image unpin`."""

import shutil

import pytest

from local_cluster import MIB, make_image_bytes
from processes import wait_until


@pytest.fixture(autouse=True)
def publish_two_versions(cluster):
    for seed in (1, 2):
        cluster.publish_image("lab", make_image_bytes(MIB, seed=seed))


def get_first_version(cluster):
    (version,) = cluster.run_json_command("image", "list", "lab@1")
    return version


def prune_image(cluster):
    (attempt,) = cluster.run_json_command("image", "prune", "lab", "--keep", 1)
    return attempt


def test_version_stays_until_its_last_pin_is_released(cluster):
    for holder in ("exam", "exam", "thesis"):
        cluster.run_command("image", "pin", "lab@1", "--holder", holder)
    assert "previous,pinned" in cluster.run_command("image", "list").stdout
    assert prune_image(cluster)["reason"] == (
        "it is pinned by 'exam', 'thesis'; to release it, run `bootcache image unpin lab@1`")

    cluster.run_command("image", "unpin", "lab@1", "--holder", "exam")
    assert "thesis" in cluster.run_command("image", "remove", "lab@1", expected_code=1).stderr

    assert "thesis" in cluster.run_command("image", "unpin", "lab@1").stdout
    assert "no matching pin" in cluster.run_command("image", "unpin", "lab@1").stdout
    assert prune_image(cluster)["result"] == "removed"


def test_pin_without_a_number_stays_on_the_version_that_was_current(cluster):
    cluster.run_command("image", "rollback", "lab")
    cluster.run_command("image", "pin", "lab")
    cluster.run_command("image", "promote", "lab@2")

    (holder,) = get_first_version(cluster)["pinned_by"]
    assert "@" in holder
    assert prune_image(cluster)["result"] == "kept"


def test_pin_cancels_a_pending_removal(cluster):
    cluster.start_hosts(2)
    cluster.agents[1].stop()
    assert prune_image(cluster)["result"] == "pending"
    assert get_first_version(cluster)["confirmed_hosts"] == ["host1"]

    cluster.run_command("image", "pin", "lab@1")

    assert not get_first_version(cluster)["is_removal_pending"]
    cluster.create_desktop("desktop", "lab@1")
    assert "host2" in cluster.run_command("image", "unpin", "lab@1").stderr


@pytest.mark.parametrize("is_agent_running", [True, False])
def test_restore_keeps_a_pin_that_the_backup_lacks(cluster, is_agent_running):
    cluster.start_hosts(1, roles=["agent"])
    (agent,) = cluster.agents
    shutil.copytree(cluster.repository, cluster.directory / "backup")
    cluster.run_command("image", "pin", "lab@1", "--holder", "exam")
    if not is_agent_running:
        agent.stop()
    shutil.rmtree(cluster.repository)
    shutil.copytree(cluster.directory / "backup", cluster.repository)

    cluster.run_command("cluster", "restore", "--confirm-hosts")

    assert get_first_version(cluster)["pinned_by"] == (["exam"] if is_agent_running else [])
    if not is_agent_running:
        agent.start()
    catalog = (cluster.repository / "catalog").read_bytes()
    wait_until(lambda: (agent.storage_directory / "catalog").read_bytes() == catalog)
    agent.restart()
    assert "pinned by 'exam'" in prune_image(cluster)["reason"]
    cluster.run_command("image", "unpin", "lab@1")
    assert prune_image(cluster)["result"] == "removed"


def test_invalid_arguments_change_nothing(cluster):
    catalog = (cluster.repository / "catalog").read_bytes()
    for arguments in ("pin lab@9", "pin missing", "unpin lab@9", "unpin lab@1 --host missing"):
        cluster.run_command("image", *arguments.split(), expected_code=1)
    for arguments in (["pin", "lab@0"], ["pin", "lab", "--holder", "a\nb"], ["unpin"]):
        cluster.run_command("image", *arguments, expected_code=2)
    assert (cluster.repository / "catalog").read_bytes() == catalog
