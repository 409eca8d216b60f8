"""`image publish` on file systems that can clone a file."""

import contextlib
import gzip
import os
import subprocess
from pathlib import Path

import pytest

from disk_images import publish_and_read
from local_cluster import BLOCK_SIZE, MIB, Cluster, make_image_bytes
from loop_disk import mount_loop_disk

BASE = make_image_bytes(24 * MIB) + bytes(4 * MIB) + make_image_bytes(4 * MIB + 512, seed=2)
PATCH_SIZE = 4 * MIB


def make_patched_image():
    """Change every sixth block of the first 24 MiB in one byte, and zero other blocks."""
    content = bytearray(BASE)
    for offset in range(0, 24 * MIB, 6 * BLOCK_SIZE):
        content[offset + 5000] ^= 1
    content[BLOCK_SIZE:2 * BLOCK_SIZE] = bytes(BLOCK_SIZE)
    content[29 * MIB:31 * MIB] = bytes(2 * MIB)
    return bytes(content)


@pytest.fixture(params=["xfs", "btrfs"])
def cluster(request, directory):
    with mount_loop_disk(directory / "array", 512 * MIB, file_system=request.param) as disk:
        with contextlib.closing(Cluster(disk.directory)) as new_cluster:
            yield new_cluster


@pytest.fixture
def base_path(cluster, directory):
    """The data file of the first version."""
    source_path = write_source(directory, BASE)
    return Path(cluster.run_json_command("image", "publish", "lab", source_path)["data_path"])


def write_source(directory, content, is_compressed=False):
    """Write a sparse or compressed file outside the repository's file system."""
    path = directory / "source"
    path.write_bytes(gzip.compress(content, compresslevel=1) if is_compressed else content)
    if not is_compressed:
        subprocess.run(["fallocate", "--dig-holes", path], check=True)
    return path


def get_used_bytes(cluster):
    subprocess.run(["sync", "--file-system", cluster.repository], check=True)
    status = os.statvfs(cluster.repository)
    return (status.f_blocks - status.f_bfree) * status.f_frsize


@pytest.mark.parametrize("is_compressed, options",
                         [(False, []), (True, []), (False, ["--direct-io"])])
def test_patch_adds_only_its_changed_blocks(cluster, directory, base_path, is_compressed, options):
    content = make_patched_image()
    used_bytes = get_used_bytes(cluster)

    source_path = write_source(directory, content, is_compressed)
    assert publish_and_read(cluster, source_path, *options) == content

    assert get_used_bytes(cluster) - used_bytes < PATCH_SIZE + 2 * MIB
    assert base_path.read_bytes() == BASE


def test_no_clone_stores_an_independent_copy(cluster, directory, base_path):
    used_bytes = get_used_bytes(cluster)
    publish_and_read(cluster, write_source(directory, make_patched_image()), "--no-clone")
    assert get_used_bytes(cluster) - used_bytes > 24 * MIB


@pytest.mark.parametrize("is_compressed", [False, True])
def test_version_may_have_another_size(cluster, directory, base_path, is_compressed):
    for content in [BASE + bytes(MIB), BASE + BASE[:MIB], BASE[:MIB + 512],
                    BASE[:2 * BLOCK_SIZE] + bytes(512), bytes(4096), BASE]:
        source_path = write_source(directory, content, is_compressed)
        assert publish_and_read(cluster, source_path) == content


@pytest.mark.parametrize("damage", ["overwritten", "truncated", "extended", "deleted"])
@pytest.mark.parametrize("is_patched", [False, True])
def test_damaged_previous_file_does_not_damage_the_version(cluster, directory, base_path, damage,
                                                           is_patched):
    with base_path.open("r+b") as file:
        # An unchanged block, a hole, and the short last block.
        for offset in (3 * BLOCK_SIZE + 7, 25 * MIB, len(BASE) - 6):
            os.pwrite(file.fileno(), b"damage", offset)
        sizes = {"truncated": 5 * MIB + 1, "extended": 64 * MIB}
        file.truncate(sizes.get(damage, len(BASE)))
    if damage == "deleted":
        base_path.unlink()
    content = make_patched_image() if is_patched else BASE

    assert publish_and_read(cluster, write_source(directory, content)) == content


def test_damaged_media_under_the_previous_file_does_not_damage_the_version(cluster, directory,
                                                                           base_path):
    """The page cache has the intact bytes. XFS returns the damaged ones, and btrfs EIO."""
    with next(directory.glob("array.*")).open("r+b") as device:
        media = device.read()
        for offset in (3 * BLOCK_SIZE, len(BASE) - 512):
            os.pwrite(device.fileno(), b"damage", media.index(BASE[offset:offset + 512]))
    content = make_patched_image()

    version = cluster.run_json_command("image", "publish", "lab", write_source(directory, content))

    for path in (base_path, Path(version["data_path"])):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    cluster.run_command("image", "verify", "lab@1", expected_code=1)
    assert Path(version["data_path"]).read_bytes() == content


def test_version_survives_damage_to_and_removal_of_the_previous_one(cluster, directory, base_path):
    publish_and_read(cluster, write_source(directory, make_patched_image()))
    with base_path.open("r+b") as file:
        file.write(bytes(len(BASE)))

    cluster.run_command("image", "prune", "lab", "--keep", 1)

    assert not base_path.exists()
    cluster.run_command("image", "verify", "lab@2")


@pytest.mark.parametrize("options", [[], ["--direct-io"]])
def test_second_name_repairs_a_cloned_version(cluster, directory, base_path, options):
    content = make_patched_image()
    source_path = write_source(directory, content)
    data_path = Path(cluster.run_json_command("image", "publish", "lab", source_path)["data_path"])
    with data_path.open("r+b") as file:
        for offset in (2 * BLOCK_SIZE, 25 * MIB):
            os.pwrite(file.fileno(), b"damage", offset)

    cluster.run_command("image", "publish", "other", source_path, *options)

    assert data_path.read_bytes() == content and base_path.read_bytes() == BASE
