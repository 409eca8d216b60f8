"""`image publish` of incomplete disks, and of files that are not disks."""

import gzip
import lzma
import os
import struct
import subprocess
import zlib

import pytest

from disk_images import convert_disk, create_overlay, get_publish_error, publish_and_read
from local_cluster import MIB, make_image_bytes

HTML_PAGE = b"<!DOCTYPE html>\n<html><head><title>403 Forbidden</title></head></html>\n"


def create_disk(directory, size, command, input_text=""):
    path = directory / "disk.raw"
    path.touch()
    os.truncate(path, size)
    variables = os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin"}
    subprocess.run([*command, path], input=input_text, text=True, env=variables, check=True)
    return path


def create_partitioned_disk(directory, label="gpt"):
    return create_disk(directory, 8 * MIB, ["sfdisk", "--label", label], ",2M\n,\n")


@pytest.mark.parametrize("label", ["dos", "gpt"])
@pytest.mark.parametrize("source_kind", ["raw", "qcow2", "backing", "nbd"])
def test_disk_that_ends_inside_a_partition_is_refused(cluster, directory, label, source_kind):
    source = path = create_partitioned_disk(directory, label)
    os.truncate(path, 6 * MIB)
    if source_kind == "qcow2":
        source = convert_disk(path, "qcow2")
    elif source_kind == "backing":
        source = create_overlay(directory / "top", path.name, "raw")
    elif source_kind == "nbd":
        os.link(path, cluster.repository / path.name)
        source = f"{cluster.start_array().uri}/{path.name}"

    error = get_publish_error(cluster, source)

    assert f"partition table has expected_size={8 * MIB}, but actual_size={6 * MIB}" in error
    assert publish_and_read(cluster, source, "--allow-truncated").startswith(path.read_bytes())


@pytest.mark.parametrize("size, command, input_text", [
    (8 * MIB, "sfdisk --label dos", ",2M\n,,E\n,\n"),
    (8 * MIB, "sfdisk --label gpt", ",2M\n"),
    (8 * MIB, "fdisk --sector-size 4096", "g\nn\n\n\n\nw\n"),
    (8 * MIB, "mkfs.ext2 -b 1024", ""),
    (8 * MIB, "mkfs.ext4 -b 4096 -O 64bit", ""),
    (8 * MIB, "mkfs.fat", ""),
    (8 * MIB, "mkfs.minix -2", ""),
    (8 * MIB, "mkfs.minix -3", ""),
    (8 * MIB, "mkfs.bfs", ""),
    (64 * MIB, "mkfs.fat -F 32", ""),
    (8 * MIB, "mkfs.exfat", ""),
    (8 * MIB, "mkfs.ntfs --force --fast", ""),
    (128 * MIB, "mkfs.btrfs", ""),
    (300 * MIB, "mkfs.xfs", ""),
])
def test_disk_is_published_only_with_its_whole_layout(cluster, directory, size, command,
                                                      input_text):
    path = create_disk(directory, size, command.split(), input_text)
    assert cluster.run_json_command("image", "publish", "lab", path)["size_bytes"] == size

    os.truncate(path, size - 4096)

    result = cluster.run_command("image", "publish", "lab", path, "--format=raw", expected_code=1)
    assert "is truncated" in result.stderr


@pytest.mark.parametrize("encode", [bytes, gzip.compress])
def test_disk_with_zeroes_in_place_of_its_backup_gpt_is_refused(cluster, directory, encode):
    path = create_partitioned_disk(directory)
    content = path.read_bytes()
    path.write_bytes(encode(content[:-MIB] + bytes(MIB)))
    assert "backup GPT" in get_publish_error(cluster, path)
    cluster.run_command("image", "publish", "lab", path, "--allow-truncated")

    path.write_bytes(encode(content))
    assert publish_and_read(cluster, path) == content


@pytest.mark.parametrize("encode", [bytes, gzip.compress])
def test_truncated_mbr_disk_with_large_sectors_is_refused(cluster, directory, encode):
    mbr = struct.pack("<450xB3xII48xH", 0x83, 256, 1024, 0xaa55).ljust(MIB, b"\0")
    path = create_disk(directory, 4 * MIB, ["mkfs.ext2"])
    content = mbr + path.read_bytes()
    path.write_bytes(encode(content[:-4096]))
    assert f"expected_size={5 * MIB}" in get_publish_error(cluster, path)

    path.write_bytes(encode(content))
    assert publish_and_read(cluster, path) == content


def test_unusual_extension_is_refused_only_for_random_content(cluster, directory):
    path = directory / "golden.crypt"
    path.write_bytes(make_image_bytes(MIB))
    assert ".crypt (by its name)" in get_publish_error(cluster, path)

    path.write_bytes(bytes(4096) + make_image_bytes(MIB))
    assert publish_and_read(cluster, path) == path.read_bytes()


def test_truncated_iso_9660_image_is_refused(cluster, directory):
    path = directory / "disk.iso"
    descriptor = struct.pack("<6s74xI44xH", b"\1CD001", 1024, 2048)
    path.write_bytes((bytes(32768) + descriptor).ljust(MIB, b"\0"))

    assert f"ISO 9660 file system has expected_size={2 * MIB}" in get_publish_error(cluster, path)


@pytest.mark.parametrize("superblock, magic, size_offset",
                         [(8192, 0x011954, 36), (65536, 0x19540119, 1080)], ids=["UFS1", "UFS2"])
def test_ufs_disk_with_a_bsd_boot_block_is_published_unless_truncated(cluster, directory,
                                                                      superblock, magic,
                                                                      size_offset):
    content = bytearray(4 * MIB)
    struct.pack_into("<B3xB3xIIH", content, 494, 0x80, 0xa5, 0, 50000, 0xaa55)
    for offset, value in [(1372, magic), (52, 1024), (size_offset, len(content) // 1024)]:
        struct.pack_into("<I", content, superblock + offset, value)
    path = directory / "disk.raw"

    path.write_bytes(content[:-512])
    assert "UFS file system" in get_publish_error(cluster, path)

    path.write_bytes(content)
    assert publish_and_read(cluster, path) == content


def test_truncated_squashfs_is_refused(cluster, directory):
    path = directory / "disk.squashfs"
    superblock = struct.pack("<4s24xH10xQ", b"hsqs", 4, 2 * MIB - 100)
    path.write_bytes(superblock.ljust(MIB, b"\0"))
    assert f"SquashFS file system has expected_size={2 * MIB - 100}" in get_publish_error(
        cluster, path)

    os.truncate(path, 2 * MIB)
    assert publish_and_read(cluster, path) == path.read_bytes()


@pytest.mark.parametrize("source_kind", ["qcow2", "vmdk", "backing"])
def test_container_in_a_container_is_published_only_with_a_format(cluster, directory, source_kind):
    inner_path = convert_disk(create_partitioned_disk(directory), "qcow2").rename(directory / "in")
    if source_kind == "backing":
        path, outer_format = create_overlay(directory / "top", inner_path.name, "raw"), "qcow2"
    else:
        path, outer_format = convert_disk(inner_path, source_kind), source_kind

    assert "is itself a file of format qcow2" in get_publish_error(cluster, path)
    content = publish_and_read(cluster, path, "--format", outer_format)
    assert content.startswith(inner_path.read_bytes())


def test_disk_that_is_larger_than_its_partition_table_is_published(cluster, directory):
    path = create_partitioned_disk(directory)
    os.truncate(path, 9 * MIB)

    assert publish_and_read(cluster, path) == path.read_bytes()


def test_partitioned_raw_disk_may_have_the_name_of_a_container(cluster, directory):
    path = create_partitioned_disk(directory).rename(directory / "golden.qcow2")

    assert publish_and_read(cluster, path) == path.read_bytes()


@pytest.mark.parametrize("content, expected_type", [
    (HTML_PAGE, "text/html"),
    (HTML_PAGE.ljust(1024), "text/html"),
    (b'<?xml version="1.0"?>\n<Error><Code>AccessDenied</Code></Error>'.ljust(512), "text/xml"),
    (b"hello\n", "not a multiple of the sector size"),
    (b"0123abcd  golden.qcow2\n" * 100, "not a multiple of the sector size"),
    (b"\1\2\3", "not a multiple of the sector size"),
    (lzma.compress(make_image_bytes(1000), lzma.FORMAT_ALONE), "not a multiple of the sector size"),
    (b"LUKS\xba\xbe\0\2".ljust(MIB, b"\0"), "LUKS"),
    (b"MSWIM\0\0\0\xd0\0\0\0".ljust(MIB, b"\0"), "application/x-ms-wim"),
    (b"%PDF-1.7\n".ljust(4096, b"\0"), "application/pdf"),
    (("Access denied\r\n" * 100).encode("utf-16"), "not a multiple of the sector size"),
    (make_image_bytes(1_000_000), "not a multiple of the sector size"),
    (b"\x89LZO\0\r\n\x1a\n\x10\x40\x20\xa0\x09\x40\1\5" + make_image_bytes(4079), "lzop"),
    (b"Rar!\x1a\7\1\0" + make_image_bytes(4088), "RAR"),
    (b"Rar!\x1a\7\0" + make_image_bytes(4089), "RAR"),
    (b"7kSt" + make_image_bytes(4092), "ZPAQ"),
    (b"SQLite format 3\0" + make_image_bytes(4080), "SQLite"),
    (b"\x3a\xff\x26\xed\1\0".ljust(MIB, b"\0"), "Android sparse image"),
    (b"partclone-image".ljust(MIB, b"\0"), "Partclone"),
    (b"FsA0".ljust(MIB, b"\0"), "FSArchiver"),
    (b"\xbe\xba\xfe\xca".ljust(MIB, b"\0"), "SEsparse"),
    (b"Salted__" + make_image_bytes(4088), "OpenSSL encryption"),
    (b"age-encryption.org/v1\n" + make_image_bytes(4096), "age encryption"),
    (zlib.compress(make_image_bytes(8000)).ljust(8192, b"\0"), "zlib"),
    (b"070701".ljust(MIB, b"\0"), "cpio"),
    (make_image_bytes(4096) + b"koly\0\0\0\4".ljust(512, b"\0"), "Apple DMG"),
    (make_image_bytes(4096), "neither the header of a .qcow2 file"),
], ids=lambda value: value if isinstance(value, str) else len(value))
def test_other_file_is_published_only_with_format_raw(cluster, directory, content, expected_type):
    path = directory / "golden.qcow2"
    path.write_bytes(content)

    assert expected_type in get_publish_error(cluster, path)
    assert publish_and_read(cluster, path, "--format", "raw") == content


@pytest.mark.parametrize("extension", [".tar", ".cpio", ".lzma", ".Z", ".br"])
def test_file_with_the_name_of_an_archive_needs_a_disk_layout(cluster, directory, extension):
    path = directory / f"golden{extension}"
    path.write_bytes(make_image_bytes(4096))
    assert f"has the format {extension}" in get_publish_error(cluster, path)

    create_partitioned_disk(directory).rename(path)
    assert publish_and_read(cluster, path) == path.read_bytes()


@pytest.mark.parametrize("content", [
    *(prefix + make_image_bytes(4096)[len(prefix):]
      for prefix in (b"MZ", b"\x1f\x8b", b"\x1f\x9d", b"\xff\xfb\x90", b"\x78\x9c", b"\x99\x01")),
    make_image_bytes(510) + b"\x55\xaa",
    make_image_bytes(1080) + b"\x53\xef" + make_image_bytes(966),
    b"text" * 1024,
    b"\xce" * 4096,
    b"text".ljust(4096, b"\0"),
], ids=lambda content: f"{content[:3].hex()}-{len(content)}")
def test_data_with_an_accidental_short_signature_is_published(cluster, directory, content):
    path = directory / "disk"
    path.write_bytes(content)

    assert publish_and_read(cluster, path) == content
