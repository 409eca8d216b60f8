"""`image publish` of compressed files and archives."""

import gzip
import hashlib
import io
import os
import subprocess
import tarfile
import zipfile
from pathlib import Path

import pytest

from disk_images import CONTENT, convert_disk, create_overlay, get_publish_error, publish_and_read
from local_cluster import MIB

FLOPPY = b"\xf6" * 1440 * 1024
ARCHIVE_NAMES = ["vm.zip", "vm.ova", "vm.tgz"]
COMPRESSORS = ["gzip", "bzip2", "xz -0", "lz4", "zstd", "pzstd"]


@pytest.fixture
def raw_path(directory):
    path = directory / "disk.raw"
    path.write_bytes(CONTENT)
    return path


@pytest.fixture
def without_temporary_directory(cluster, directory):
    cluster.environment["TMPDIR"] = str(directory / "missing")


def compress_bytes(content, compressor):
    command = [*compressor.split(), "-c"]
    return subprocess.run(command, input=content, capture_output=True, check=True).stdout


def write_file(path, content):
    path.write_bytes(content)
    return path


def write_tar(path, members, mode="w"):
    with tarfile.open(path, mode) as archive:
        for name, content in members.items():
            entry = tarfile.TarInfo(name)
            entry.size = len(content)
            archive.addfile(entry, io.BytesIO(content))
    return path


def write_archive(path, members):
    if path.suffix == ".zip":
        with zipfile.ZipFile(path, "w") as archive:
            for name, content in members.items():
                archive.writestr(name, content)
        return path
    return write_tar(path, members, "w:gz" if path.suffix == ".tgz" else "w")


def make_descriptor(*disk_names):
    """Return an OVF descriptor with these hard disks, a blank one, and floppy.img."""
    files = "".join(f'<File o:id="file{index}" o:href="{name}"/>'
                    for index, name in enumerate(disk_names))
    disks = "".join(f'<Disk o:diskId="disk{index}" o:fileRef="file{index}"/>'
                    for index in range(len(disk_names)))
    return f"""<Envelope xmlns="urn:ovf" xmlns:o="urn:ovf" xmlns:r="urn:rasd">
      <References><File o:id="floppy" o:href="floppy.img"/>{files}</References>
      <DiskSection><Disk o:diskId="blank"/><Disk o:diskId="a" o:fileRef="floppy"/>{disks}
      </DiskSection>
      <Item><r:HostResource>ovf:/disk/a</r:HostResource><r:ResourceType>14</r:ResourceType></Item>
    </Envelope>""".encode()


def write_ova(path, disk_name, disk_content, mode="w"):
    members = {"vm.ovf": b"<Envelope/>", "._" + disk_name: b"attributes", disk_name: disk_content}
    return write_tar(path, members | {"vm.mf": b"SHA256(vm.ovf)= 00"}, mode)


@pytest.mark.usefixtures("without_temporary_directory")
@pytest.mark.parametrize("compressor", COMPRESSORS)
def test_compressed_raw_disk_is_streamed(cluster, directory, compressor):
    parts = [CONTENT[:MIB + 1], CONTENT[MIB + 1:] + bytes(MIB + 512)]
    path = write_file(directory / "golden", b"".join(compress_bytes(p, compressor) for p in parts))

    result = cluster.run_json_command("image", "publish", "lab", path)

    assert Path(result["data_path"]).read_bytes() == b"".join(parts)
    assert os.stat(result["data_path"]).st_blocks * 512 < 3 * MIB
    assert result["digest"] == cluster.publish_image("raw", b"".join(parts))["digest"]


@pytest.mark.parametrize("compressor", COMPRESSORS)
def test_truncated_or_damaged_compressed_file_is_refused(cluster, directory, compressor):
    content = compress_bytes(CONTENT[:MIB // 4], compressor)
    damaged_content = bytearray(content)
    damaged_content[MIB // 8] ^= 1
    truncated_contents = [content[:length] for length in (-1, -4, -8, -4096, MIB // 8, 20)]

    for variant in [damaged_content, *truncated_contents]:
        path = write_file(directory / "golden", variant)

        assert "truncated or damaged" in get_publish_error(cluster, path), len(variant)


@pytest.mark.parametrize("compressor", COMPRESSORS)
def test_damaged_header_of_a_later_frame_is_refused(cluster, directory, compressor):
    frame = compress_bytes(CONTENT[:MIB // 4], compressor)

    for suffix in [b"x" + frame[1:], frame[:5]]:
        path = write_file(directory / "golden", frame + suffix)

        assert "truncated or damaged" in get_publish_error(cluster, path), len(suffix)


@pytest.mark.parametrize("compressor", ["gzip", "bzip2", "xz -0", "lz4", "zstd"])
def test_compressed_file_may_end_with_zero_padding(cluster, directory, compressor):
    path = write_file(directory / "golden", compress_bytes(CONTENT, compressor) + bytes(10240))

    assert publish_and_read(cluster, path) == CONTENT


@pytest.mark.parametrize("name, conversion", [
    ("disk.qcow2.xz", "qcow2 -c"),
    ("disk.vhd.xz", "vpc -o force_size=on"),
    ("disk.vhdx.xz", "vhdx"),
])
def test_compressed_container_is_unpacked(cluster, directory, raw_path, name, conversion):
    container = convert_disk(raw_path, *conversion.split()).read_bytes()
    path = write_file(directory / name, compress_bytes(container, "xz -0"))
    cluster.environment["TMPDIR"] = str(directory / "temporary")
    assert "TMPDIR" in get_publish_error(cluster, path)
    (directory / "temporary").mkdir()

    assert publish_and_read(cluster, path) == CONTENT
    assert not list((directory / "temporary").iterdir())


@pytest.mark.usefixtures("without_temporary_directory")
@pytest.mark.parametrize("conversion", ["vmdk -o subformat=streamOptimized", "qcow2", "raw"])
def test_disk_of_an_ova_is_read_in_place(cluster, directory, raw_path, conversion):
    disk = convert_disk(raw_path, *conversion.split()).read_bytes()

    assert publish_and_read(cluster, write_ova(directory / "a,b.ova", "vm.VMDK", disk)) == CONTENT


def test_ova_with_compression_is_unpacked(cluster, directory, raw_path):
    disk = convert_disk(raw_path, "vmdk", "-o", "subformat=streamOptimized").read_bytes()
    outer_path = write_ova(directory / "outer.ova", "vm.vmdk", disk, "w:gz")
    inner_path = write_ova(directory / "inner.ova", "vm.vmdk.gz", gzip.compress(disk))

    assert publish_and_read(cluster, outer_path) == publish_and_read(cluster, inner_path) == CONTENT


@pytest.mark.usefixtures("without_temporary_directory")
@pytest.mark.parametrize("options", ["-cSf", "-cSzf"])
def test_sparse_member_keeps_its_trailing_hole(cluster, directory, raw_path, options):
    os.truncate(raw_path, len(CONTENT) + 3 * MIB)
    subprocess.run(["tar", options, "disk.tar", raw_path.name], cwd=directory, check=True)

    assert publish_and_read(cluster, directory / "disk.tar") == CONTENT + bytes(3 * MIB)


def test_zip_archive_is_published_unless_it_is_damaged(cluster, directory, raw_path):
    with zipfile.ZipFile(directory / "disk.zip", "w") as archive:
        archive.writestr("README", "text")
        archive.write(raw_path, "vm/disk.img")
    content = bytearray((directory / "disk.zip").read_bytes())
    content[MIB // 2] ^= 1

    assert "damaged" in get_publish_error(cluster, write_file(directory / "damaged.zip", content))
    assert publish_and_read(cluster, directory / "disk.zip") == CONTENT


@pytest.mark.parametrize("mode", ["w", "w:gz"])
def test_archive_needs_exactly_one_complete_disk(cluster, directory, mode):
    path = directory / "vm.ova"

    write_tar(path, {"vm.ovf": b"<Envelope/>"}, mode)
    assert "has no disk, but 'vm.ovf'" in get_publish_error(cluster, path)
    write_tar(path, {"first.img": CONTENT, "second.img": CONTENT}, mode)
    assert "2 disk files: 'first.img', 'second.img'" in get_publish_error(cluster, path)
    write_tar(path, {"first.img": CONTENT}, mode)
    os.truncate(path, path.stat().st_size // 2)
    assert "truncated" in get_publish_error(cluster, path)


@pytest.mark.parametrize("archive_name", ARCHIVE_NAMES)
def test_member_name_may_have_any_characters(cluster, directory, archive_name):
    cluster.environment["LC_ALL"] = "C"
    path = write_archive(directory / archive_name, {"Büro.raw": CONTENT, "data.raw": FLOPPY})
    assert "'Büro.raw', 'data.raw'" in get_publish_error(cluster, path)

    assert publish_and_read(cluster, write_archive(path, {"教室/Büro.raw": CONTENT})) == CONTENT


@pytest.mark.parametrize("archive_name", ARCHIVE_NAMES)
@pytest.mark.parametrize("snapshot_name", ["disk_1F.avhdx", "disk.snapshot1", "disk.raw.lzo"])
def test_archive_with_a_snapshot_is_refused(cluster, directory, raw_path, archive_name,
                                            snapshot_name):
    snapshot = CONTENT
    if snapshot_name == "disk.snapshot1":
        snapshot = create_overlay(directory / "top", raw_path.name, "raw").read_bytes()
    path = write_archive(directory / archive_name, {"disk.raw": CONTENT, snapshot_name: snapshot})

    assert f"'disk.raw', '{snapshot_name}'" in get_publish_error(cluster, path)


@pytest.mark.parametrize("archive_name", ARCHIVE_NAMES)
def test_disk_beside_a_larger_unrecognized_member_is_refused(cluster, directory, archive_name):
    path = directory / archive_name
    write_archive(path, {"seed.img": FLOPPY, "system.gz": gzip.compress(CONTENT, compresslevel=0)})
    assert "'seed.img', but the larger member 'system.gz'" in get_publish_error(cluster, path)

    write_archive(path, {"disk.img": FLOPPY, "vm.vmem": CONTENT, "tools.iso": CONTENT})
    assert publish_and_read(cluster, path) == FLOPPY


@pytest.mark.parametrize("link_type", [tarfile.SYMTYPE, tarfile.LNKTYPE])
def test_disk_beside_a_link_to_another_disk_is_refused(cluster, directory, link_type):
    def write_tar_with_link(target_path):
        path = write_tar(directory / "vm.tar", {"data": FLOPPY, "seed.img": FLOPPY})
        link = tarfile.TarInfo("disk.raw")
        link.type, link.linkname = link_type, target_path
        with tarfile.open(path, "a") as archive:
            archive.addfile(link)
        return path

    assert "is a link to 'data'" in get_publish_error(cluster, write_tar_with_link("data"))
    assert publish_and_read(cluster, write_tar_with_link("seed.img")) == FLOPPY


@pytest.mark.parametrize("archive_name", ARCHIVE_NAMES)
@pytest.mark.parametrize("href, disk_name", [
    ("a%20b.img", "a b.img"), ("a  b.img", "a  b.img"), ("5f0c-41d2", "5f0c-41d2"),
])
def test_descriptor_selects_the_disk(cluster, directory, archive_name, href, disk_name):
    members = {"./vm/vm.ovf": make_descriptor(href), "./vm/floppy.img": FLOPPY,
               f"./vm/{disk_name}": CONTENT, "./vm/unused.img": FLOPPY}

    assert publish_and_read(cluster, write_archive(directory / archive_name, members)) == CONTENT


@pytest.mark.parametrize("archive_name", ARCHIVE_NAMES)
def test_descriptor_after_the_disks_is_followed(cluster, directory, archive_name):
    members = {"floppy.img": FLOPPY, "disk": CONTENT, "vm.ovf": make_descriptor("disk")}
    path = write_archive(directory / archive_name, members)

    if archive_name == "vm.tgz":
        assert "extract and publish 'disk'" in get_publish_error(cluster, path)
    else:
        assert publish_and_read(cluster, path) == CONTENT


@pytest.mark.parametrize("archive_name", ARCHIVE_NAMES)
def test_descriptor_needs_exactly_one_disk_in_the_archive(cluster, directory, archive_name):
    for descriptor, expected_error in [
        (make_descriptor("missing.vmdk"), "lacks the disk 'missing.vmdk'"),
        (make_descriptor("first", "second"), "2 disk files: 'first', 'second'"),
        (make_descriptor(), "has no hard disk"),
        (make_descriptor("first")[:-20], "is damaged"),
    ]:
        members = {"vm.ovf": descriptor, "floppy.img": FLOPPY, "first": FLOPPY, "second": FLOPPY}

        assert expected_error in get_publish_error(
            cluster, write_archive(directory / archive_name, members))


@pytest.mark.parametrize("archive_name", ARCHIVE_NAMES)
def test_archive_may_contain_an_ova(cluster, directory, archive_name):
    ova = write_ova(directory / "inner.ova", "disk.img", CONTENT).read_bytes()
    path = write_archive(directory / archive_name, {"README": b"text", "inner.ova": ova})

    assert publish_and_read(cluster, path) == CONTENT


def test_checksum_after_the_end_of_a_tar_archive_is_verified(cluster, directory):
    archive = write_tar(directory / "disk.tar", {"disk.raw": CONTENT}).read_bytes() + bytes(MIB)
    content = bytearray(gzip.compress(archive))
    content[-8] ^= 1

    assert "damaged" in get_publish_error(cluster, write_file(directory / "disk.tgz", content))


def test_archived_disk_gets_the_checks_of_a_file(cluster, directory, raw_path):
    overlay = create_overlay(directory / "top", raw_path, "raw").read_bytes()
    truncated_qcow2 = convert_disk(raw_path, "qcow2").read_bytes()[:-4096]
    fixed_vhd = convert_disk(raw_path, "vpc", "-o", "subformat=fixed").read_bytes()
    mbr = bytes(450) + b"\x83\0\0\0\1\0\0\0\0\0\1\0".ljust(60, b"\0") + b"\x55\xaa"

    for content, expected_error in [
        (overlay, "has a backing"),
        (truncated_qcow2, "is truncated"),
        (mbr + CONTENT, "partition table"),
        (b"<!DOCTYPE html><html></html>".ljust(512), "text/html"),
        (b"", "0 bytes"),
    ]:
        for path in (write_file(directory / "disk.gz", gzip.compress(content)),
                     write_ova(directory / "vm.ova", "disk.img", content)):
            assert expected_error in get_publish_error(cluster, path)
    path = write_file(directory / "disk.gz", gzip.compress(fixed_vhd[512:]))
    assert "has the format vpc" in get_publish_error(cluster, path)


def test_deeply_nested_compression_is_refused(cluster, directory):
    content = CONTENT
    for _ in range(5):
        content = gzip.compress(content)

    assert "levels" in get_publish_error(cluster, write_file(directory / "disk.gz", content))


def test_compressed_bytes_are_published_only_with_format_raw(cluster, directory):
    path = write_file(directory / "disk.gz", gzip.compress(CONTENT))

    assert "omit --no-copy" in get_publish_error(cluster, path, "--no-copy", expected_code=2)
    assert publish_and_read(cluster, path, "--format", "raw") == path.read_bytes()


@pytest.mark.usefixtures("without_temporary_directory")
@pytest.mark.parametrize("name", ["disk.vhd.xz", "disk.xz", "disk.zip"])
@pytest.mark.parametrize("content", [CONTENT, CONTENT[:-512], CONTENT[:-1024]],
                         ids=["footer starts a chunk", "footer ends a chunk", "footer in a chunk"])
def test_packed_fixed_vhd_is_streamed(cluster, directory, name, content):
    raw_path = write_file(directory / "disk.raw", content)
    vhd = convert_disk(raw_path, "vpc", "-o", "force_size=on,subformat=fixed").read_bytes()
    path = write_file(directory / name, compress_bytes(vhd, "xz -0"))
    if name == "disk.zip":
        write_archive(path, {"disk.img": vhd})

    assert publish_and_read(cluster, path) == content


def test_packed_fixed_vhd_needs_its_footer(cluster, directory):
    path = write_file(directory / "disk.vhd.gz", gzip.compress(CONTENT))

    assert "the VHD footer is missing" in get_publish_error(cluster, path)


@pytest.mark.parametrize("window_log", [30, 31])
def test_zstandard_file_may_have_a_long_window(cluster, directory, window_log):
    path = write_file(directory / "golden", compress_bytes(CONTENT, f"zstd --long={window_log}"))

    assert publish_and_read(cluster, path) == CONTENT


@pytest.mark.parametrize("field_offset, value, cause", [(8, 9, "Deflate64"), (6, 1, "encrypted")])
def test_unsupported_zip_feature_is_named(cluster, directory, field_offset, value, cause):
    content = bytearray(write_archive(directory / "vm.zip", {"disk.raw": CONTENT}).read_bytes())
    content[field_offset] = content[content.rindex(b"PK\1\2") + field_offset + 2] = value

    error = get_publish_error(cluster, write_file(directory / "vm.zip", content))

    assert cause in error and "extract the disk" in error and "damaged" not in error


@pytest.mark.parametrize("names", ["vm.zip.001 vm.zip.002 vm.zip.003", "vm.z01 vm.z02 vm.zip",
                                   "vm.ova.00 vm.ova.01 vm.ova.02",
                                   "vm.tgz.partaa vm.tgz.partab vm.tgz.partac"])
def test_every_part_of_a_split_archive_is_refused(cluster, directory, names):
    archive_name = next((name for name in ARCHIVE_NAMES if names.startswith(name)), "vm.zip")
    archive_path = write_archive(directory / archive_name, {"disk.raw": CONTENT[:MIB]})
    content = archive_path.read_bytes()
    archive_path.unlink()
    part_size = 400 * 1024
    paths = [write_file(directory / name, content[index * part_size:][:part_size])
             for index, name in enumerate(names.split())]

    for path in paths:
        assert "one part of a split file" in get_publish_error(cluster, path)


def test_complete_disks_may_have_the_names_of_parts(cluster, directory, raw_path):
    qcow2 = convert_disk(raw_path, "qcow2").read_bytes()
    for path in [write_file(directory / "golden.001", qcow2),
                 write_file(directory / "golden.002", gzip.compress(CONTENT)),
                 write_file(directory / "other.001", CONTENT)]:
        assert publish_and_read(cluster, path) == CONTENT


def test_tar_with_a_damaged_first_header_is_refused(cluster, directory):
    content = write_tar(directory / "intact.ova", {"disk.raw": CONTENT}).read_bytes()
    path = write_file(directory / "vm.ova", b"X" + content[1:])
    assert "truncated or damaged" in get_publish_error(cluster, path)


@pytest.mark.parametrize("archive_name", ARCHIVE_NAMES)
def test_packed_member_is_accepted_unless_it_contains_a_disk(cluster, directory, archive_name):
    def write_bundle(inner_name):
        inner = write_archive(directory / "inner.tgz", {"manual": FLOPPY, inner_name: FLOPPY})
        return write_archive(directory / archive_name, {"a.img": CONTENT, "b": inner.read_bytes()})

    assert "member 'b' may contain another" in get_publish_error(cluster, write_bundle("c.raw"))
    assert publish_and_read(cluster, write_bundle("driver.sys")) == CONTENT


def test_seed_beside_a_larger_iso_image_is_refused(cluster, directory):
    iso = bytes(32768) + b"\1CD001"
    members = {"seed.img": iso.ljust(MIB, b"\0"), "live.iso": iso.ljust(2 * MIB, b"\0")}

    assert "'live.iso'" in get_publish_error(cluster, write_tar(directory / "vm.tar", members))


@pytest.mark.parametrize("archive_name", ARCHIVE_NAMES)
@pytest.mark.parametrize("algorithm, is_manifest_first",
                         [("SHA1", False), ("SHA256", True), ("SHA512", False)])
def test_disk_must_match_the_manifest(cluster, directory, archive_name, algorithm,
                                      is_manifest_first):
    def write_appliance(content):
        digest = hashlib.new(algorithm, CONTENT).hexdigest().upper()
        manifest = {"vm.mf": f"{algorithm} (a (1).img) = {digest}\r\n".encode()}
        disk = {"a (1).img": content}
        members = manifest | disk if is_manifest_first else disk | manifest
        return write_archive(directory / archive_name,
                             {"vm.ovf": make_descriptor("a (1).img")} | members)

    assert f"{algorithm} checksum" in get_publish_error(cluster, write_appliance(CONTENT[::-1]))
    assert publish_and_read(cluster, write_appliance(CONTENT)) == CONTENT


@pytest.mark.parametrize("options", ["--format=gnu", "--format=gnu -V label", "--format=posix"])
def test_later_volume_of_a_tar_archive_is_refused(cluster, directory, raw_path, options):
    subprocess.run(["tar", *options.split(), "-cML", "5000", "-f", "first", "-f", "second",
                    raw_path.name], cwd=directory, check=True)

    assert "later volume" in get_publish_error(cluster, directory / "second")


@pytest.mark.parametrize("names", ["xaa xab", "a.img.0 a.img.1", "a_part1.img a_part2.img",
                                   "a-aa a-ab", "a.0000.gz a.0001.gz"])
def test_later_part_of_a_raw_disk_is_refused(cluster, directory, names):
    content = gzip.compress(FLOPPY) if names.endswith(".gz") else FLOPPY
    paths = [write_file(directory / name, content) for name in names.split()]
    assert "one part of a split file" in get_publish_error(cluster, paths[1])

    paths[0].unlink()
    assert publish_and_read(cluster, paths[1]) == FLOPPY


def test_tar_archive_without_a_signature_is_unpacked(cluster, directory, raw_path):
    subprocess.run(["tar", "--format=v7", "-cf", "old", raw_path.name], cwd=directory, check=True)

    assert publish_and_read(cluster, directory / "old") == CONTENT
