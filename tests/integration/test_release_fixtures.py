"""This build opens the files that every release wrote (tests/fixtures)."""

import shutil
import tarfile

import pytest

from fixture_content import ARCHIVES, extract_archive, make_version_bytes, make_written_disk_bytes
from hook_guest import HookGuest
from local_cluster import connect_nbd
from processes import wait_until

from_release_0_1 = pytest.mark.parametrize("upgraded_cluster", ARCHIVES[:1], indirect=True)
since_release_0_3 = pytest.mark.parametrize("upgraded_cluster", ARCHIVES[2:], indirect=True)
since_release_0_4 = pytest.mark.parametrize("upgraded_cluster", ARCHIVES[3:], indirect=True)


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name)
def upgraded_cluster(request, cluster):
    """A running host whose repository, key file and data directory are from an archive."""
    shutil.rmtree(cluster.repository)
    extract_archive(request.param, cluster.directory, "--exclude=power-loss")
    cluster.start_array()
    cluster.start_hosts(host_options=["--replace"])
    return cluster


def verify_disk(uri, expected):
    with connect_nbd(uri) as disk:
        assert disk.pread(disk.get_size(), 0) == expected


def test_desktops_keep_their_bytes_and_are_served_from_the_disk_tier(upgraded_cluster):
    cluster = upgraded_cluster
    boot = cluster.run_json_command("boot", "list")[0]
    assert (boot["desktop"], boot["label"]) == ("written", "Room 12")
    desktops = {desktop["id"]: desktop for desktop in cluster.run_json_command("desktop", "list")}
    assert desktops["written"]["label"] == "Room 12"
    verify_disk(desktops["written"]["uri"], make_written_disk_bytes())
    verify_disk(desktops["unbooted"]["uri"], make_version_bytes("office@2"))
    assert not [read for read in cluster.array.list_reads() if read.file_name != "catalog"]


@from_release_0_1
def test_save_is_recorded_for_a_guest_that_has_not_reconnected(upgraded_cluster):
    cluster = upgraded_cluster
    xml = cluster.run_desktop_command("config", "written", "--domain", "-",
                                      input_text="<domain/>").stdout
    cluster.run_command("hook", "libvirt", "guest", "release", "end", "saved", input_text=xml)
    assert "--force" in cluster.run_desktop_command("reset", "written", expected_code=1).stderr


@from_release_0_1
def test_unlabeled_image_resumes_on_a_disk_of_release_0_1_only_if_its_save_is_reported(
        upgraded_cluster):
    guest = HookGuest(upgraded_cluster, "written")
    assert "release end saved" in guest.run_steps("restore", expected_code=1).stderr
    guest.run_steps("release:saved restore prepare open started")
    verify_disk(guest.uri, make_written_disk_bytes())


@from_release_0_1
def test_second_qemu_is_refused_before_the_guest_of_release_0_1_reconnects(upgraded_cluster):
    cluster, agent = upgraded_cluster, upgraded_cluster.agents[0]
    qemu_arguments = ["qemu-system-x86_64", "-S", "-m", "32M", "-nodefaults", "-display", "none"]
    qemu_arguments += cluster.run_desktop_command(
        "config", "written", "--format", "qemu").stdout.splitlines()
    first = cluster.spawn_process("first", qemu_arguments)
    wait_until(lambda: cluster.run_json_command("desktop", "list", "written")[0]["guest_state"]
               == "running", "the first QEMU's open")
    first.pause()
    agent.stop()
    # The list of clients has the same format in release 0.1, whose record names no guest.
    extract_archive(ARCHIVES[0], cluster.directory, "host1/data/agent/desktops/written.desktop")
    agent.start()
    second = cluster.spawn_process("second", qemu_arguments)
    agent.wait_for_log(f"in use by the virtual machine in process {first.pid}", timeout=30)
    assert second.wait_for_exit() == 1


@pytest.mark.parametrize("upgraded_cluster, stores_announced_start",
                         [(path, path != ARCHIVES[1]) for path in ARCHIVES[1:]],
                         indirect=["upgraded_cluster"])
def test_guests_continue_from_every_state(upgraded_cluster, stores_announced_start):
    if stores_announced_start:  # Otherwise the result would depend on its deadline.
        HookGuest(upgraded_cluster, "resuming").run_steps("stopped release")
    for desktop_id in ["saved", "resuming"]:
        guest = HookGuest(upgraded_cluster, desktop_id)
        assert "--force" in guest.run_steps("prepare", expected_code=1).stderr
        guest.run_steps("stopped release restore prepare open started")
        assert guest.has_write()
    for desktop_id in ["running", "off", "starting"]:
        guest = HookGuest(upgraded_cluster, desktop_id)
        guest.run_steps("stopped release")
        assert guest.has_write()
        guest.run_steps("prepare open started")
        assert not guest.has_write()


@since_release_0_3
def test_orders_apply_to_a_label_and_to_a_domain(upgraded_cluster):
    cluster = upgraded_cluster
    ordered = cluster.run_json_command("desktop", "list", "ordered")[0]
    verify_disk(ordered["uri"], make_version_bytes("office@3"))

    xml = (cluster.directory / "assigned.xml").read_text()
    guest = HookGuest(cluster, "assigned", xml.replace("@DIRECTORY@", str(cluster.directory)))
    guest.run_steps("prepare open started")
    verify_disk(guest.uri, make_version_bytes("office@3"))


@since_release_0_3
def test_queued_stop_protects_a_saved_guest(upgraded_cluster):
    guest = HookGuest(upgraded_cluster, "queued")
    assert "--force" in guest.run_steps("prepare", expected_code=1).stderr
    guest.run_steps("stopped release restore prepare open started")
    assert guest.has_write()


@since_release_0_3
def test_pending_removal_finishes(upgraded_cluster):
    upgraded_cluster.run_desktop_command("delete", "written")
    assert upgraded_cluster.run_command("image", "remove", "--pending").stdout == (
        "Removed office@1\n")


@since_release_0_4
def test_version_number_of_a_superseded_catalog_is_not_reused(upgraded_cluster):
    assert upgraded_cluster.publish_image("lost", make_version_bytes("lost@2"))["version"] == 2


@pytest.mark.parametrize("upgraded_cluster, archive_path", [(path, path) for path in ARCHIVES[3:]],
                         indirect=["upgraded_cluster"])
def test_data_directory_keeps_its_id(upgraded_cluster, archive_path):
    with tarfile.open(archive_path) as archive:
        expected = archive.extractfile("host1/data/agent/directory-id").read()
    assert (upgraded_cluster.agents[0].storage_directory / "directory-id").read_bytes() == expected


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
