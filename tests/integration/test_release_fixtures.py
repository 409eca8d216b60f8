"""This build opens the files that every release wrote (tests/fixtures)."""

import shutil

import pytest

from fixture_content import make_version_bytes, make_written_disk_bytes
from local_cluster import connect_nbd
from processes import PROJECT_DIRECTORY, wait_until

ARCHIVES = sorted((PROJECT_DIRECTORY / "tests/fixtures").glob("*.tar.xz"))


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name)
def upgraded_cluster(request, cluster):
    """A running host whose repository, key file and data directory are from an archive."""
    shutil.rmtree(cluster.repository)
    shutil.unpack_archive(request.param, cluster.directory)
    cluster.start_array()
    cluster.start_hosts(host_options=["--replace"])
    return cluster


def verify_disk(uri, expected):
    with connect_nbd(uri) as disk:
        assert disk.pread(disk.get_size(), 0) == expected


def test_desktops_keep_their_bytes_and_are_served_from_the_disk_tier(upgraded_cluster):
    cluster = upgraded_cluster
    [boot] = cluster.run_json_command("boot", "list")
    assert (boot["desktop"], boot["label"]) == ("written", "Room 12")
    desktops = {desktop["id"]: desktop for desktop in cluster.run_json_command("desktop", "list")}
    assert desktops["written"]["label"] == "Room 12"
    verify_disk(desktops["written"]["uri"], make_written_disk_bytes())
    verify_disk(desktops["unbooted"]["uri"], make_version_bytes("office@2"))
    assert not [read for read in cluster.array.list_reads() if read.file_name != "catalog"]


def test_save_is_recorded_for_a_guest_that_has_not_reconnected(upgraded_cluster):
    cluster = upgraded_cluster
    xml = cluster.run_desktop_command("config", "written", "--domain", "-",
                                      input_text="<domain/>").stdout
    cluster.run_command("hook", "libvirt", "guest", "release", "end", "saved", input_text=xml)
    assert "--force" in cluster.run_desktop_command("reset", "written", expected_code=1).stderr


def test_versions_keep_their_states_and_bytes(upgraded_cluster):
    cluster = upgraded_cluster
    states = {
        f"{version['name']}@{version['version']}": version["state"]
        for version in cluster.run_json_command("image", "list")
    }
    assert states == {
        "kiosk@1": "current", "office@1": "previous", "office@2": "current", "office@3": "staged",
    }
    assert cluster.publish_image("office", make_version_bytes("office@4"))["version"] == 4
    for index, version in enumerate([*states, "office@4"]):
        cluster.run_command("image", "verify", version)
        verify_disk(cluster.create_desktop(f"desktop{index}", version), make_version_bytes(version))


@pytest.mark.parametrize("image", ["kiosk", "office"], ids=["stored", "learned"])
def test_profile_prefetches_before_the_first_read(upgraded_cluster, image):
    agent = upgraded_cluster.agents[0]
    with connect_nbd(upgraded_cluster.create_desktop("desktop", image)):
        wait_until(lambda: agent.get_metric("bootcache_agent_prefetches_total"), "a prefetch")


def test_config_and_key_file_are_valid(upgraded_cluster):
    config_path = upgraded_cluster.directory / "bootcache.toml"
    settings = upgraded_cluster.run_command("config", "check", "--config", config_path).stdout
    assert "10.0 GiB" in settings
    assert upgraded_cluster.run_json_command("status", "--config", config_path)["ready"]
