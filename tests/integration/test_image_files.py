"""`agent --mount`, `image path`, `image clone` and `image link`."""

import errno
import json
import mmap
import os
import random
import subprocess
import xml.etree.ElementTree as ElementTree
from concurrent.futures import ThreadPoolExecutor

import pytest

from image_mount import (get_image_path, is_mounted, remove_mount, requires_fuse,  # noqa: F401
                         start_mounted_host)
from local_cluster import BLOCK_SIZE, MIB, make_image_bytes
from processes import TIMEOUT_SECONDS, wait_until

pytestmark = requires_fuse


@pytest.fixture
def agent(start_mounted_host):  # noqa: F811
    return start_mounted_host()


def get_error_number(function, *arguments):
    with pytest.raises(OSError) as error:
        function(*arguments)
    return error.value.errno


def list_versions(cluster):
    return [entry["version"] for entry in cluster.run_json_command("image", "list")]


def test_every_version_is_an_immutable_file_as_soon_as_it_is_published(cluster, agent):
    contents = [make_image_bytes(MIB + 512, seed) for seed in range(2)]
    paths = []
    for content in contents:
        version = cluster.publish_image("base", content)
        paths.append(agent.mount_directory / f"base/{version['version']}-{version['digest']}.raw")
        assert paths[-1].read_bytes() == content
        assert get_image_path(cluster, "base") == paths[-1]
    cluster.publish_image("other", contents[0])

    assert sorted(os.listdir(agent.mount_directory)) == ["base", "other"]
    assert sorted(paths[0].parent.iterdir()) == paths
    assert get_image_path(cluster, "base@1").read_bytes() == contents[0]
    expected_error = errno.EROFS if os.geteuid() == 0 else errno.EACCES
    assert get_error_number(paths[0].write_bytes, b"") == expected_error
    for name in ["current", "1-0.raw", "x" * 200]:
        assert get_error_number(os.stat, paths[0].with_name(name)) == errno.ENOENT


@pytest.mark.skipif(os.geteuid() != 0, reason="the files' mode stops any other user earlier")
def test_root_can_touch_a_file_but_changes_nothing(cluster, agent):
    cluster.publish_image("base", make_image_bytes())
    path = get_image_path(cluster, "base")
    new_path, attributes = path.with_name("new"), path.stat()
    os.utime(path)
    os.utime(path, (1, 1))
    for change in [(os.open, path, os.O_RDWR), (os.open, path, os.O_RDONLY | os.O_TRUNC),
                   (os.open, new_path, os.O_CREAT), (os.truncate, path, 0), (os.chmod, path, 0o666),
                   (os.chown, path, 1, 1), (os.unlink, path), (os.rename, path, new_path),
                   (os.link, path, new_path), (os.symlink, path, new_path), (os.mkfifo, new_path),
                   (os.mkdir, new_path), (os.rmdir, path.parent)]:
        assert get_error_number(*change) == errno.EROFS, change
    assert (path.stat(), path.read_bytes()) == (attributes, make_image_bytes())


def test_seek_finds_the_holes(cluster, agent):
    data, hole = make_image_bytes(BLOCK_SIZE), bytes(2 * BLOCK_SIZE)
    cluster.publish_image("base", hole + data + hole + data + hole)
    with get_image_path(cluster, "base").open("rb", buffering=0) as file:
        offsets = [0]
        for whence in [os.SEEK_HOLE, os.SEEK_DATA] * 2 + [os.SEEK_HOLE]:
            offsets.append(file.seek(offsets[-1], whence))
        assert [offset / BLOCK_SIZE for offset in offsets] == [0, 0, 2, 3, 5, 6]
        assert get_error_number(file.seek, offsets[-1], os.SEEK_DATA) == errno.ENXIO
        assert get_error_number(file.seek, 8 * BLOCK_SIZE, os.SEEK_HOLE) == errno.ENXIO


@pytest.mark.skipif(os.geteuid() != 0, reason="changes its user")
def test_only_the_socket_group_may_read(cluster, start_mounted_host):  # noqa: F811
    def can_read(group):
        return subprocess.run(["head", "-c1", path], user=65534, group=group, extra_groups=[],
                              capture_output=True).returncode == 0

    cluster.directory.chmod(0o711)
    agent = start_mounted_host()
    cluster.publish_image("base", make_image_bytes())
    path = get_image_path(cluster, "base")
    assert not can_read(0) and not can_read(4321)
    agent.arguments += ["--socket-group", 4321]
    agent.restart()
    wait_until(lambda: can_read(4321))
    assert not can_read(0)


def test_each_guest_has_a_boot_record_but_a_probe_or_copy_has_none(cluster, agent):
    cluster.publish_image("base", make_image_bytes())
    path = get_image_path(cluster, "base")
    subprocess.run(["head", "-c", "4096", path], check=True, capture_output=True)
    subprocess.run(["head", "-c", "257K", path], check=True, capture_output=True)  # Nova's probe.
    subprocess.run(["qemu-img", "convert", path, cluster.directory / "copy"], check=True)
    for name in ["alice", "bob"]:
        cluster.run_command("image", "clone", "base", cluster.directory / name)
        subprocess.run([
            "qemu-system-x86_64", "-name", f"guest={name},debug-threads=on", "-S", "-nodefaults",
            "-display", "none", "-monitor", "stdio",
            "-drive", f"id=disk,file={cluster.directory / name},if=none,cache=none",
        ], input=b'qemu-io disk "read 1M 2M"\nquit\n', check=True)

    def list_boots():
        return [(boot["desktop"], boot["image"], boot["version"], boot["state"])
                for boot in cluster.run_json_command("boot", "list")]

    wait_until(lambda: list_boots()[-1:] == [("bob", "base", 1, "finished")])
    assert list_boots()[:-1] == [("alice", "base", 1, "finished")]


def test_buffered_reads_hit_in_the_page_cache_even_without_an_agent(cluster, agent):
    cluster.publish_image("base", make_image_bytes())
    with get_image_path(cluster, "base").open("rb") as file:
        assert mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)[:] == make_image_bytes()
        agent.kill()
        read = ThreadPoolExecutor().submit(os.pread, file.fileno(), 3 * MIB, 0)
        assert read.result(TIMEOUT_SECONDS) == make_image_bytes()[:3 * MIB]
        agent.start()


@pytest.mark.parametrize("cache_mode", ["none", "writeback"])
def test_boot_teaches_the_plan_even_if_the_page_cache_has_its_blocks(
        cluster, start_mounted_host, cache_mode):  # noqa: F811
    def read_blocks(agent, indexes):
        path = get_image_path(cluster, "base", agent)
        commands = "".join(f"read {index * BLOCK_SIZE} 64k\n" for index in indexes)
        subprocess.run(["qemu-io", "-r", "-f", "raw", "-t", cache_mode, path], check=True,
                       input=commands.encode(), capture_output=True)

    first, second = [start_mounted_host("--no-readahead") for _ in range(2)]
    cluster.publish_image("base", make_image_bytes(32 * MIB))
    indexes = random.Random(1).sample(range(1, 512), 200)
    subprocess.run(["qemu-img", "convert", "-T", "writeback", get_image_path(cluster, "base"),
                    cluster.directory / "copy"], check=True)
    read_blocks(first, indexes)
    arguments = ["image", "profile", "base", "--learned"]
    wait_until(lambda: "200 blocks" in cluster.run_command(*arguments, expected_code=None).stdout,
               "the learned profile")

    def has_prefetched():
        read_count, index = next(reads)
        os.pread(file.fileno(), 512, index * BLOCK_SIZE)
        return second.get_metric("bootcache_memory_used_bytes") >= (read_count + 40) * BLOCK_SIZE

    # Without readahead, only the plan prefetches. Its window grows as the boot confirms it.
    reads = enumerate(indexes, 1)
    with get_image_path(cluster, "base", second).open("rb") as file:
        wait_until(has_prefetched, "a prefetch of the first boot's blocks", poll_interval=0.1)


def test_clone_creates_an_overlay_and_names_its_base_explicitly(cluster, agent):
    content = make_image_bytes()
    cluster.publish_image("base", content)
    overlay = cluster.directory / "a <&'\",: b.qcow2"
    disk = ElementTree.fromstring(cluster.run_command("image", "clone", "base", overlay).stdout)
    base_path = str(get_image_path(cluster, "base"))
    cluster.publish_image("base", make_image_bytes(seed=2))

    assert disk.find("source").get("file") == str(overlay)
    assert disk.find("backingStore/source").get("file") == base_path
    info = json.loads(subprocess.check_output(["qemu-img", "info", "--output=json", overlay]))
    assert (info["backing-filename"], info["backing-filename-format"]) == (base_path, "raw")
    subprocess.run(["qemu-img", "convert", overlay, cluster.directory / "copy"], check=True)
    assert (cluster.directory / "copy").read_bytes() == content

    overlay_bytes = overlay.read_bytes()
    assert "exists" in cluster.run_command("image", "clone", "base", overlay,
                                           expected_code=1).stderr
    assert overlay.read_bytes() == overlay_bytes
    cluster.run_command("image", "clone", "base@9", cluster.directory / "new", expected_code=1)
    assert not (cluster.directory / "new").exists()


def test_link_pins_its_version_and_is_never_retargeted(cluster, agent):
    cluster.publish_image("base", make_image_bytes())
    link, file = cluster.directory / "link.raw", cluster.directory / "file.raw"
    for _ in range(2):
        cluster.run_command("image", "link", "base", link)
    for seed in [2, 3]:
        cluster.publish_image("base", make_image_bytes(MIB, seed))
    file.write_bytes(b"data")
    for path in [link, file]:
        result = cluster.run_command("image", "link", "base@2", path, expected_code=1)
        assert "is no link to base@2" in result.stderr

    result = cluster.run_command("image", "prune", "base", "--keep", 1)
    assert str(link) in result.stdout + result.stderr
    assert list_versions(cluster) == [1, 3]
    assert (link.read_bytes(), file.read_bytes()) == (make_image_bytes(), b"data")


def test_agent_without_the_option_serves_and_keeps_a_file_that_is_still_open(cluster, agent):
    for seed in range(2):
        cluster.publish_image("base", make_image_bytes(MIB, seed))
    index = agent.arguments.index("--mount")
    del agent.arguments[index:index + 2]
    with get_image_path(cluster, "base@1").open("rb") as file:
        cluster.run_command("image", "unpin", "base@1")
        agent.restart()
        cluster.run_command("image", "remove", "base@1", expected_code=1)
        assert file.read() == make_image_bytes(MIB, 0)
    cluster.run_command("image", "remove", "base@1")
    assert list_versions(cluster) == [2]
    assert agent.stop() == 0
    assert not is_mounted(agent.mount_directory)


def test_prune_keeps_cloned_and_opened_versions_until_they_are_released(cluster, agent):
    for seed in range(4):
        cluster.publish_image("base", make_image_bytes(MIB, seed))
    overlay = cluster.directory / "alice.qcow2"
    cluster.run_command("image", "clone", "base@1", overlay)
    paths = {version: get_image_path(cluster, f"base@{version}") for version in [2, 3]}
    with paths[2].open("rb") as file:
        agent.restart()
        result = cluster.run_command("image", "prune", "base", "--keep", 1)
        assert str(overlay) in result.stdout + result.stderr
        assert list_versions(cluster) == [1, 2, 4]
        assert get_error_number(paths[3].open) == errno.ENOENT

        for version in [1, 2]:
            cluster.run_command("image", "unpin", f"base@{version}")
        cluster.run_command("image", "prune", "base", "--keep", 1)
        assert list_versions(cluster) == [2, 4]
        assert file.read() == make_image_bytes(MIB, 1)
    cluster.run_command("image", "prune", "base", "--keep", 1)
    assert list_versions(cluster) == [4]


def test_host_that_has_confirmed_a_removal_refuses_to_open_or_clone(cluster, agent):
    for seed in range(2):
        cluster.publish_image("base", make_image_bytes(MIB, seed))
    path = get_image_path(cluster, "base@1")
    cluster.register_host(roles=["agent"])  # It never confirms, so the removal stays pending.
    cluster.run_command("image", "remove", "base@1", expected_code=None)
    agent.restart()

    assert list_versions(cluster) == [1, 2]
    assert get_error_number(path.open) == errno.ENOENT
    for command in ["clone", "link"]:
        cluster.run_command("image", command, "base@1", cluster.directory / "new", expected_code=1)
        assert not os.path.lexists(cluster.directory / "new")


def test_mount_over_files_or_another_mount_is_refused(cluster, agent):
    [other] = cluster.register_host(roles=["agent"])
    for directory in [cluster.repository, agent.mount_directory]:
        process = cluster.spawn_process("refused", [*other.arguments, "--mount", directory])
        assert process.wait_for_exit() == 2
        assert "name an empty or new directory" in process.read_log()
    other.start()
    result = cluster.run_command("image", "path", "base", "--run-directory", other.run_directory,
                                 expected_code=1)
    assert "--mount" in result.stderr


def test_agent_unmounts_when_it_stops_unless_a_file_is_open(cluster, agent):
    cluster.publish_image("base", make_image_bytes())
    with get_image_path(cluster, "base").open("rb"):
        assert agent.stop() == 0
        assert is_mounted(agent.mount_directory)
        arguments = [*agent.arguments, "--mount", cluster.directory / "other"]
        moved = cluster.spawn_process("moved", arguments)
        assert moved.wait_for_exit() == 1 and "still mounted" in moved.read_log()
        agent.start()
    wait_until(lambda: agent.get_metric("bootcache_agent_connected_desktops") == 0)
    assert agent.stop() == 0
    assert not is_mounted(agent.mount_directory)


@pytest.mark.skipif(os.geteuid() != 0, reason="forces an unmount")
def test_removed_mount_is_reported_until_the_agent_restarts(cluster, agent):
    cluster.publish_image("base", make_image_bytes())
    remove_mount(agent.mount_directory)
    agent.wait_for_log("mount_lost")
    assert "has no mount" in cluster.run_command("diagnose", expected_code=1).stdout
    agent.restart()
    with get_image_path(cluster, "base").open("rb") as file:
        subprocess.run(["umount", "--lazy", agent.mount_directory], check=True)
        assert "cannot see" in cluster.run_command("image", "path", "base", expected_code=1).stderr
        assert file.read() == make_image_bytes()


def test_boot_set_of_a_pinned_version_is_preloaded(cluster, start_mounted_host):  # noqa: F811
    agent = start_mounted_host()
    for seed in range(2):
        cluster.publish_image("base", make_image_bytes(seed=seed))
    trace_path = cluster.directory / "trace.csv"
    trace_path.write_text(f"issue_us,complete_us,op,offset,length\n1,2,read,0,{2 * MIB}\n")
    cluster.run_command("image", "profile", "base@1", "--trace", trace_path)
    cluster.run_command("image", "clone", "base@1", cluster.directory / "alice.qcow2")
    agent.arguments += ["--preload"]
    agent.restart()
    wait_until(lambda: agent.get_metric("bootcache_memory_used_bytes") >= 2 * MIB, "the boot set")
