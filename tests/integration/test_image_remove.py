"""`image remove` and `host remove` with running agents."""

import pytest

from local_cluster import MIB, connect_nbd, make_image_bytes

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
    with connect_nbd(cluster.create_desktop("desktop2", "lab@1")) as disk:
        assert disk.pread(MIB, 0) == CONTENT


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
