"""`image remove`, `image prune` and `host remove` with running agents."""

import re

import pytest

from local_cluster import MIB, connect_nbd, make_image_bytes
from processes import PROJECT_DIRECTORY

CONTENT = make_image_bytes(MIB)


@pytest.fixture(autouse=True)
def publish_first_version(cluster):
    cluster.publish_image("lab", CONTENT)
    cluster.start_hosts(2)


def publish_second_version(cluster):
    cluster.publish_image("lab", make_image_bytes(MIB, seed=2))


def get_removal_error(cluster):
    return cluster.run_command("image", "remove", "lab@1", expected_code=1).stderr


def test_paused_agent_prevents_removal(cluster):
    agent = cluster.agents[1]
    with connect_nbd(cluster.create_desktop("desktop1", "lab", agent=agent)) as disk:
        agent.pause()
        publish_second_version(cluster)

        assert "host2" in get_removal_error(cluster)

        agent.resume()
        assert disk.pread(MIB, 0) == CONTENT
    with connect_nbd(cluster.create_desktop("desktop2", "lab@1", agent=agent)) as disk:
        assert disk.pread(MIB, 0) == CONTENT
    refusal = cluster.run_desktop_command("create", "desktop3", "--image", "lab@1", expected_code=1)
    assert "host1 has confirmed the pending removal" in refusal.stderr


def test_version_is_removed_only_after_its_desktops(cluster):
    with connect_nbd(cluster.create_desktop("booted", "lab")):
        publish_second_version(cluster)
    cluster.create_desktop("pinned", "lab@1")

    for desktop_id in ("booted", "pinned"):
        assert desktop_id in get_removal_error(cluster)
        cluster.run_desktop_command("delete", desktop_id)

    cluster.run_command("image", "remove", "lab@1")
    assert len(list(cluster.repository.glob("*.raw"))) == 1


def test_host_is_removed_only_without_desktops(cluster):
    cluster.create_desktop("desktop1", "lab")

    assert "desktop1" in cluster.run_command("host", "remove", "host1", expected_code=1).stderr

    cluster.run_command("host", "remove", "host2")
    cluster.agents[1].stop()
    publish_second_version(cluster)
    cluster.run_command("image", "remove", "lab@1")


def test_removing_a_stopped_host_does_not_release_its_versions(cluster):
    cluster.create_desktop("desktop1", "lab@1")
    publish_second_version(cluster)
    cluster.agents[0].stop()

    assert "--force" in cluster.run_command("host", "remove", "host1").stderr
    assert "host1" in get_removal_error(cluster)

    cluster.run_command("host", "remove", "host1", "--force")
    cluster.run_command("image", "remove", "lab@1")


def test_agent_at_a_reused_address_cannot_confirm_for_the_previous_host(cluster):
    cluster.create_desktop("desktop1", "lab@1")
    publish_second_version(cluster)
    cluster.agents[0].stop()
    cluster.run_command("host", "remove", "host1")
    cluster.run_command("host", "add", "host2", "--replace",
                        "--agent", cluster.agents[0].port.address)
    cluster.agents[1].restart()

    assert "host host1: its address is used by the agent of host2" in get_removal_error(cluster)


def list_versions(cluster, is_removal_pending=None):
    return [version["version"] for version in cluster.run_json_command("image", "list", "lab")
            if is_removal_pending in (None, version["is_removal_pending"])]


def prune_image(cluster, keep_count):
    attempts = cluster.run_json_command("image", "prune", "lab", "--keep", keep_count)
    return {attempt["version"]: attempt["result"] for attempt in attempts}


def run_removal_service(cluster):
    unit = (PROJECT_DIRECTORY / "packaging/systemd/bootcache-removal.service").read_text()
    return cluster.run_command(*re.search("ExecStart=bootcache (.*)", unit)[1].split()).stdout


def test_prune_keeps_the_newest_current_staged_and_used_versions(cluster):
    with connect_nbd(cluster.create_desktop("booted", "lab")) as disk:
        for version in range(2, 9):
            options = ["--staged"] if version == 3 else []
            cluster.publish_image("lab", make_image_bytes(MIB, seed=version), *options)
        cluster.publish_image("other", make_image_bytes(MIB, seed=2))
        cluster.create_desktop("pinned", "lab@4", agent=cluster.agents[1])
        cluster.run_command("image", "rollback", "lab@5")

        assert prune_image(cluster, 9) == {}
        assert prune_image(cluster, 2) == {1: "kept", 2: "removed", 4: "kept", 6: "removed"}

        assert list_versions(cluster, is_removal_pending=False) == [1, 3, 4, 5, 7, 8]
        assert disk.pread(MIB, 0) == CONTENT
    assert prune_image(cluster, 0) == {1: "kept", 4: "kept", 7: "removed", 8: "removed"}
    assert len(list(cluster.repository.glob("*.raw"))) == 5
    cluster.run_command("image", "verify", "lab@1", "lab@3", "lab@4", "lab@5", "other")


def test_invalid_removal_arguments_remove_nothing(cluster):
    publish_second_version(cluster)
    for arguments in ["prune lab", "prune lab --keep -1", "prune lab --keep x", "remove",
                      "prune lab@1 --keep 1", "remove lab@1 --pending",
                      "remove --pending --cancel"]:
        cluster.run_command("image", *arguments.split(), expected_code=2,
                            variables={"BOOTCACHE_KEEP": "1"})
    result = cluster.run_command("image", "prune", "missing", "--keep", 1, expected_code=1)
    assert "does not exist" in result.stderr
    cluster.run_command("image", "prune", "lab", "--keep", 1, "--key-file",
                        cluster.directory / "missing", expected_code=2)
    assert list_versions(cluster, is_removal_pending=False) == [1, 2]


@pytest.mark.parametrize("command", ["remove", "prune"])
def test_stopped_host_delays_a_removal(cluster, command):
    publish_second_version(cluster)
    cluster.agents[1].stop()
    if command == "remove":
        assert "bootcache-removal.timer" in get_removal_error(cluster)
    else:
        assert prune_image(cluster, 1) == {1: "pending"}
    catalog = (cluster.repository / "catalog").read_bytes()

    assert "host2" in run_removal_service(cluster)
    assert (cluster.repository / "catalog").read_bytes() == catalog
    assert "removal-pending" in cluster.run_command("image", "list").stdout

    cluster.agents[1].start()
    assert run_removal_service(cluster) == "Removed lab@1\n"
    assert len(list(cluster.repository.glob("*.raw"))) == 1
    assert run_removal_service(cluster) == ""


@pytest.mark.parametrize("image", ["lab", "lab@1"])
def test_pending_removal_waits_for_the_desktops_of_a_stopped_host(cluster, image):
    agent = cluster.agents[1]
    uri = cluster.create_desktop("desktop1", image, agent=agent)
    if image == "lab":
        with connect_nbd(uri):
            pass
    agent.stop()
    publish_second_version(cluster)
    assert prune_image(cluster, 1) == {1: "pending"}

    agent.start()
    assert "desktop1" in run_removal_service(cluster)
    with connect_nbd(uri) as disk:
        assert disk.pread(MIB, 0) == CONTENT

    cluster.run_desktop_command("reset", "desktop1", "--image", "lab", agent=agent)
    run_removal_service(cluster)
    assert list_versions(cluster) == [2]


@pytest.mark.parametrize("command", ["remove lab@1 --cancel", "rollback lab", "promote lab@1"])
def test_pending_removal_is_cancelled(cluster, command):
    publish_second_version(cluster)
    cluster.agents[1].stop()
    get_removal_error(cluster)
    assert list_versions(cluster, is_removal_pending=True) == [1]

    cluster.run_command("image", *command.split())

    cluster.run_command("image", "promote", "lab@2")
    cluster.agents[1].start()
    run_removal_service(cluster)
    assert list_versions(cluster, is_removal_pending=False) == [1, 2]


def test_removal_of_the_current_version_is_never_pending(cluster):
    cluster.agents[1].stop()

    assert "host2" in get_removal_error(cluster)

    assert list_versions(cluster, is_removal_pending=False) == [1]


def test_version_that_is_assigned_to_a_lab_is_neither_pruned_nor_removed_later(cluster):
    publish_second_version(cluster)
    cluster.publish_image("lab", make_image_bytes(MIB, seed=3))
    cluster.agents[1].stop()
    cluster.run_command("desktop", "reset", "--label", "A", "--all-hosts", "--image", "lab@1")
    assert prune_image(cluster, 1) == {1: "kept", 2: "pending"}
    cluster.run_command("desktop", "reset", "--label", "B", "--all-hosts", "--image", "lab@2")

    cluster.agents[1].start()
    run_removal_service(cluster)

    assert list_versions(cluster) == [1, 2, 3]


def test_lab_that_is_assigned_a_pending_version_boots_on_a_host_that_had_confirmed(cluster):
    uri = cluster.create_desktop("desktop1", "lab", "--label", "A")
    publish_second_version(cluster)
    cluster.agents[1].stop()
    assert prune_image(cluster, 1) == {1: "pending"}

    cluster.run_command("desktop", "reset", "--label", "A", "--all-hosts", "--image", "lab@1")

    with connect_nbd(uri) as disk:
        assert disk.pread(MIB, 0) == CONTENT
