"""`image publish` of containers that consist of several files."""

import os
import struct
import subprocess
import time

import pytest

from disk_images import (CONTENT, convert_disk, create_overlay, get_publish_error, publish_and_read,
                         run_qemu_img)
from local_cluster import MIB

SECTOR_COUNT = len(CONTENT) // 512
FLAT_EXTENT = f'RW {SECTOR_COUNT} FLAT "disk.raw" 0'


@pytest.fixture(autouse=True)
def raw_path(directory):
    path = directory / "disk.raw"
    path.write_bytes(CONTENT)
    return path


def write_descriptor(directory, *lines, prefix=""):
    path = directory / "disk.vmdk"
    header = ["version=1", "CID=1", "parentCID=ffffffff", 'createType="twoGbMaxExtentFlat"']
    path.write_text(prefix + "\r\n".join([*header, *lines]))
    return path


@pytest.mark.parametrize("lines, expected", [
    (["", "", FLAT_EXTENT], CONTENT),
    ([f'\trdonly {SECTOR_COUNT} vmfs "disk.raw"  # comment'], CONTENT),
    (["RW 2048 ZERO", FLAT_EXTENT, "RW 1 ZERO"], bytes(MIB) + CONTENT + bytes(512)),
    (['RW 8 FLAT "disk.raw" 8', 'RW 8 FLAT "disk.raw"'], CONTENT[4096:8192] + CONTENT[:4096]),
], ids=["blank lines", "lowercase", "zero extents", "offsets"])
def test_vmdk_has_exactly_the_listed_extents(cluster, directory, lines, expected):
    assert publish_and_read(cluster, write_descriptor(directory, *lines)) == expected


@pytest.mark.parametrize("line, expected_error", [
    ('NOACCESS 8 FLAT "disk.raw" 0', "line 6 is neither"),
    ('RW 8 VMFSRDM "disk.raw"', "line 6 is neither"),
    ('RW 8 FLAT "disk.raw', "line 6 is neither"),
    (f'RW {SECTOR_COUNT} FLAT "disk.raw" 1', "is truncated"),
    ('RW 8 SPARSE "sparse.vmdk"', "expected_sector_count=8"),
    ('ddb.uuid.parent="00000000-0000-0000-0000-000000000001"', "VBoxManage clonemedium"),
    ('encryption.keySafe = "vmware:key/list"', "encrypted"),
])
def test_vmdk_that_cannot_be_decoded_exactly_is_refused(cluster, directory, raw_path, line,
                                                        expected_error):
    convert_disk(raw_path, "vmdk").rename(directory / "sparse.vmdk")

    assert expected_error in get_publish_error(
        cluster, write_descriptor(directory, FLAT_EXTENT, line))


def test_descriptor_inside_a_vmdk_extent_is_not_followed(cluster, directory, raw_path):
    upload_directory = directory / "upload"
    upload_directory.mkdir()
    inner = write_descriptor(upload_directory, f'RW 8 FLAT "{raw_path}" 0').read_bytes()
    header = struct.pack("<4sIIQQQQI", b"KDMV", 1, 3, 0, 128, 1, 1, 512)
    (upload_directory / "extent").write_bytes(header.ljust(512, b"\0") + inner.ljust(512, b"\0"))
    path = write_descriptor(upload_directory, 'RW 8 SPARSE "extent"')

    assert "actual_sector_count=0" in get_publish_error(cluster, path)
    assert "--allow-external-files" in get_publish_error(cluster, upload_directory / "extent")


def test_descriptor_after_a_long_comment_is_recognized(cluster, directory):
    path = write_descriptor(directory, FLAT_EXTENT, prefix="\ufeff#" + "-" * 600 + "\n")

    assert publish_and_read(cluster, path) == CONTENT


def test_backing_name_may_have_any_encoding(cluster, directory, raw_path):
    parent = raw_path.rename(directory / os.fsdecode(b"B\xfcro"))
    run_qemu_img("create", "-q", "-f", "qcow2", "-b", parent.name, "-F", "raw", directory / "top")

    assert publish_and_read(cluster, directory / "top") == CONTENT


def test_parent_may_have_a_data_file(cluster, directory, raw_path):
    parent = convert_disk(raw_path, "qcow2", "-o", f"data_file={directory}/data")
    run_qemu_img("amend", "-o", "data_file=data", parent)
    top = create_overlay(directory / "top", f"./{parent.name}", "qcow2")

    assert publish_and_read(cluster, top, "--allow-external-files") == CONTENT


def test_link_to_a_snapshot_with_two_possible_parents_is_refused(cluster, directory, raw_path):
    top = create_overlay(directory / "build/top", raw_path.name, "raw")
    top.with_name(raw_path.name).write_bytes(bytes(len(CONTENT)))
    (directory / "latest").symlink_to(top)
    assert "instead of a link" in get_publish_error(cluster, directory / "latest")

    top.with_name(raw_path.name).unlink()
    assert publish_and_read(cluster, directory / "latest") == CONTENT


def test_raw_parent_may_be_smaller_only_if_it_can_be_a_disk(cluster, directory, raw_path):
    for size in (0, 512, MIB - 1):
        raw_path.write_bytes(CONTENT[:size])
        top = create_overlay(directory / f"top{size}", raw_path.name, "raw")
        assert "is truncated" in get_publish_error(cluster, top)

    raw_path.write_bytes(CONTENT[:MIB])
    top = create_overlay(directory / "top", raw_path.name, "raw")
    assert publish_and_read(cluster, top) == CONTENT[:MIB].ljust(len(CONTENT), b"\0")


def test_parent_that_was_written_after_its_snapshot_needs_consent(cluster, directory, raw_path):
    if subprocess.check_output(["stat", "--format=%W", raw_path]).strip() == b"0":
        pytest.skip("the file system records no creation times")
    top = create_overlay(directory / "top", raw_path.name, "raw")
    os.utime(raw_path, (time.time() + 1,) * 2)

    assert "disk.raw' has changed" in get_publish_error(cluster, top)
    assert publish_and_read(cluster, top, "--allow-newer-parent") == CONTENT


def test_parent_that_was_copied_after_its_snapshot_is_published(cluster, directory):
    top = create_overlay(directory / "top", "copy.raw", "raw")
    time.sleep(0.05)  # File times advance once per kernel tick.
    (directory / "copy.raw").write_bytes(CONTENT)

    result = cluster.run_command("image", "publish", "lab", top)

    assert "copy.raw' was written after its snapshot" in result.stderr
