"""This build opens the formats of the directory `power-loss` in tests/fixtures."""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import nbd
import pytest

from fixture_content import (
    ARCHIVES, LARGE_DATA_BLOCK_INDEXES, LEARNED_BLOCK_INDEXES, extract_archive, find_kernel_blocks,
    make_small_version_bytes, make_written_disk_bytes)
from image_mount import get_image_path, remove_mount, requires_fuse
from local_cluster import BLOCK_SIZE, connect_nbd
from mount_state import (DIRECTORY_RANGE, ENTRY_SIZE, OPEN_FILES_OFFSET, has_pending_read,
                         open_mount_state, read_mount_state)
from processes import wait_until

LEASE_SECONDS = 1.1


@pytest.fixture(params=ARCHIVES[4:], ids=lambda path: path.name, autouse=True)
def agent(request, cluster):
    """The archive's agent, which has not started. Its node runs with an empty cache."""
    shutil.rmtree(cluster.repository)
    extract_archive(request.param, cluster.directory, "--strip-components=1", "power-loss")
    cluster.start_array()
    node, new_agent = cluster.register_host(
        agent_options=["--no-readahead"], host_options=["--replace"])
    cluster.register_host(roles=["agent"], host_options=["--replace"])
    node.start()
    yield new_agent
    remove_mount(cluster.directory / "mount")


def find_version(cluster, reference):
    return next(version for version in cluster.run_json_command("image", "list")
                if f"{version['name']}@{version['version']}" == reference)


def list_read_blocks(cluster, file_name):
    return {offset // BLOCK_SIZE for read in cluster.array.list_reads()
            for offset in range(read.offset, read.offset + read.length, BLOCK_SIZE)
            if read.file_name == file_name}


def verify_boot_set(cluster, agent, reference, expected_blocks):
    agent.environment["BOOTCACHE_PRELOAD"] = "true"
    agent.start()
    file_name = Path(find_version(cluster, reference)["data_path"]).name
    wait_until(lambda: list_read_blocks(cluster, file_name) >= set(expected_blocks), "the boot set")
    assert list_read_blocks(cluster, file_name) == set(expected_blocks)


def test_flushed_writes_are_recovered_from_the_journal(cluster, agent):
    desktops_directory = agent.storage_directory / "desktops"
    assert (desktops_directory / "journaled.desktop").read_bytes()[:9] == b"BCDSKTOP\6"
    overlay = (desktops_directory / "journaled.overlay").read_bytes()
    assert overlay[:9] == b"BCOVRLAY\2" and b"overwritten" not in overlay
    agent.start()
    with connect_nbd(cluster.run_json_command("desktop", "list", "journaled")[0]["uri"]) as disk:
        assert disk.pread(disk.get_size(), 0) == make_written_disk_bytes()


def test_volatile_writes_are_refused_until_a_reset(cluster, agent):
    agent.start()
    (desktop,) = cluster.run_json_command("desktop", "list", "volatile")
    assert desktop["volatile_writes"]
    with pytest.raises(nbd.Error), connect_nbd(desktop["uri"]) as disk:
        disk.pread(512, 0)
    cluster.run_desktop_command("reset", "volatile")
    with connect_nbd(desktop["uri"]) as disk:
        assert disk.pread(512, 0) == make_small_version_bytes("office@1")[:512]


def test_plan_file_lists_the_learned_blocks(cluster, agent):
    assert (agent.storage_directory / "profiles").read_bytes()[:9] == b"BCLEARN\n\3"
    verify_boot_set(cluster, agent, "learned@1", LEARNED_BLOCK_INDEXES)


def test_large_profile_lists_its_last_block(cluster, agent):
    verify_boot_set(cluster, agent, "large@1", LARGE_DATA_BLOCK_INDEXES)


def test_mapped_profile_lists_the_moved_file(cluster, agent):
    old_blocks, new_blocks = (
        find_kernel_blocks(Path(find_version(cluster, f"patched@{version}")["data_path"]))
        for version in (1, 2))
    assert not set(old_blocks) & set(new_blocks)
    verify_boot_set(cluster, agent, "patched@2", new_blocks)
    result = cluster.run_command("image", "warm", "patched", "--check", "--json",
                                 expected_code=None)
    assert json.loads(result.stdout)[0]["plan_based_on"] == ["files of version 1"]


def test_stored_profiles_have_every_format(cluster):
    assert {path.read_bytes()[8] for path in cluster.repository.glob("*.profile")} == {1, 2, 3}


def test_catalog_has_its_pin_site_and_confirmation(cluster):
    assert find_version(cluster, "pinned@1")["pinned_by"] == ["exam"]
    assert find_version(cluster, "pinned@2")["pinned_by"] == []
    assert find_version(cluster, "removed@1")["confirmed_hosts"] == ["host1"]
    sites = {host["name"]: host["site"] for host in cluster.run_json_command("host", "list")}
    assert sites == {"host1": "main", "host2": "annex"}


def test_current_version_boots_in_an_outage(cluster, agent):
    agent.start()
    with connect_nbd(cluster.create_desktop("before", "pinned")) as disk:
        expected = disk.pread(BLOCK_SIZE, 0)
    uri = cluster.create_desktop("during", "pinned")
    cluster.array.kill()
    time.sleep(LEASE_SECONDS)
    with connect_nbd(uri) as disk:
        assert disk.pread(BLOCK_SIZE, 0) == expected
    rows = cluster.run_json_command("boot", "list", expected_code=1)  # host2 does not run.
    boots = {boot["desktop"]: boot for boot in rows}
    assert boots["during"]["began_in_outage"] and not boots["journaled"]["began_in_outage"]


def test_pins_of_a_clone_and_of_an_open_file_keep_their_version(cluster, agent):
    agent.start()
    error = cluster.run_command("image", "remove", "cloned@1", expected_code=1).stderr
    assert "a process that opened the file of cloned@1" in error and "clone.qcow2" in error


@requires_fuse
def test_base_of_a_clone_has_the_same_path_in_the_mount(cluster, agent):
    agent.arguments += ["--mount", cluster.directory / "mount"]
    agent.start()
    output = subprocess.check_output(["qemu-img", "info", "--output=json", "clone.qcow2"],
                                     cwd=cluster.directory)
    relative_path = json.loads(output)["backing-filename"].partition("/mount/")[2]
    content = (cluster.directory / "mount" / relative_path).read_bytes()
    assert content == make_small_version_bytes("cloned@1")


@requires_fuse
def test_mount_state_supplies_its_open_file_and_pending_read(cluster, agent):
    """The kernel's handle of cloned@2 is mapped to the stored open file, which is cloned@1."""
    agent.arguments += ["--mount", cluster.directory / "mount"]
    agent.start()
    stored = bytearray((cluster.directory / "mount-state").read_bytes())
    assert has_pending_read(stored)
    with (get_image_path(cluster, "cloned@2").open("rb") as image_file,
          open_mount_state(agent) as state_file):
        agent.kill()
        live = read_mount_state(state_file)
        stored[DIRECTORY_RANGE] = live[DIRECTORY_RANGE]
        first, second = OPEN_FILES_OFFSET, OPEN_FILES_OFFSET + ENTRY_SIZE
        stored[second:second + ENTRY_SIZE] = live[first:first + 8] + stored[first + 8:second]
        os.pwrite(state_file.fileno(), stored, 0)
        agent.start()
        file_name = Path(find_version(cluster, "cloned@1")["data_path"]).name
        wait_until(lambda: list_read_blocks(cluster, file_name) == {7}, "the repeated read")
        assert image_file.read() == make_small_version_bytes("cloned@1")
