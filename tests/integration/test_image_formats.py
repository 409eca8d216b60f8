"""`image publish` of disk image containers."""

import json
import os
import struct
import subprocess
from pathlib import Path

import pytest

from disk_images import (CONTENT, convert_disk, create_overlay, get_publish_error, publish_and_read,
                         run_qemu_img)
from local_cluster import MIB, make_image_bytes

CONVERSIONS = [
    "qcow2",
    "qcow2 -o compat=0.10",
    "qcow2 -o extended_l2=on",
    "qcow2 -o preallocation=metadata",
    "qcow2 -o cluster_size=512",
    "qcow2 -c",
    "qcow2 -c -o compression_type=zstd",
    "vmdk",
    "vmdk -o subformat=streamOptimized",
    "vmdk -o subformat=monolithicFlat",
    "vmdk -o subformat=twoGbMaxExtentSparse",
    "vpc -o force_size=on",
    "vpc -o force_size=on,subformat=fixed",
    "vhdx",
    "vhdx -o subformat=fixed",
    "vdi",
    "vdi -o static=on",
]


def edit_vhd_footers(path, offset, value):
    """Replace a field in each copy of the footer, and update its checksum."""
    content = bytearray(path.read_bytes())
    footer = content[-512:]
    footer[offset:offset + len(value)] = value
    footer[64:68] = struct.pack(">I", ~(sum(footer) - sum(footer[64:68])) & 0xffffffff)
    content[-512:] = footer
    if content.startswith(b"conectix"):
        content[:512] = footer
    path.write_bytes(content)


@pytest.fixture
def raw_path(directory):
    path = directory / "disk.raw"
    path.write_bytes(CONTENT)
    return path


@pytest.mark.parametrize("conversion", CONVERSIONS)
def test_every_format_gives_the_digest_of_the_raw_disk(cluster, raw_path, conversion):
    path = convert_disk(raw_path, *conversion.split())

    result = cluster.run_json_command("image", "publish", "lab", path)

    assert result["digest"] == cluster.publish_image("raw", CONTENT)["digest"]


def test_backing_chain_is_flattened(cluster, directory, raw_path):
    middle = create_overlay(directory / "middle", raw_path.name, "raw")
    subprocess.run(["qemu-io", "-f", "qcow2", "-c", "write -P 7 0 512", middle], check=True)
    top = create_overlay(directory / "top", middle.name, "qcow2")

    assert publish_and_read(cluster, top) == b"\7" * 512 + CONTENT[512:]


@pytest.mark.parametrize("backing_name", ["../disk.raw", "symlink"])
def test_external_backing_file_needs_consent(cluster, directory, raw_path, backing_name):
    middle = create_overlay(directory / "upload/middle", backing_name, "raw")
    top = create_overlay(middle.with_name("top"), middle.name, "qcow2")
    middle.with_name("symlink").symlink_to(raw_path)

    assert "--allow-external-files" in get_publish_error(cluster, top)
    assert publish_and_read(cluster, top, "--allow-external-files") == CONTENT


def test_external_vmdk_extent_needs_consent(cluster, directory, raw_path):
    descriptor = convert_disk(raw_path, "vmdk", "-o", "subformat=monolithicFlat").read_text()
    path = directory / "upload/disk.vmdk"
    path.parent.mkdir()
    path.write_text(descriptor.replace('FLAT "', f'FLAT "{directory}/'))

    assert "--allow-external-files" in get_publish_error(cluster, path)


def test_backing_file_with_a_protocol_is_refused(cluster, directory):
    top = create_overlay(directory / "top", f"nbd://{cluster.reserve_port().address}", "raw")

    assert "not a file" in get_publish_error(cluster, top, "--allow-external-files")


def test_circular_backing_chain_is_refused(cluster, directory):
    create_overlay(directory / "first", "second", "qcow2")
    second = create_overlay(directory / "second", "first", "qcow2")

    assert "circular" in get_publish_error(cluster, second)


@pytest.mark.parametrize("is_relative", [False, True])
def test_external_data_file_needs_consent(cluster, directory, raw_path, is_relative):
    path = convert_disk(raw_path, "qcow2", "-o", f"data_file={directory}/data")
    if is_relative:
        subprocess.run(["qemu-img", "amend", "-o", "data_file=data", path], check=True)

    assert "--allow-external-files" in get_publish_error(cluster, path)
    assert publish_and_read(cluster, path, "--allow-external-files") == CONTENT


def test_truncated_external_data_file_is_refused(cluster, directory, raw_path):
    path = convert_disk(raw_path, "qcow2", "-o", f"data_file={directory}/data")
    os.truncate(directory / "data", len(CONTENT) - 4096)

    assert "truncated" in get_publish_error(cluster, path, "--allow-external-files")


def test_qcow2_with_the_dirty_bit_is_published(cluster, directory):
    path = directory / "dirty"
    run_qemu_img("create", "-f", "qcow2", "-o", "lazy_refcounts=on", path, "1M")
    subprocess.run(["qemu-io", "-c", "write -P 7 0 1M", "-c", "sigraise 9", path])
    assert path.read_bytes()[79] & 1

    assert publish_and_read(cluster, path) == b"\7" * MIB


def test_encrypted_qcow2_is_refused(cluster, raw_path):
    path = convert_disk(raw_path, "qcow2", "--object", "secret,id=key,data=password",
                        "-o", "encrypt.format=aes,encrypt.key-secret=key")

    assert "decrypt it" in get_publish_error(cluster, path)


def test_differencing_vhd_is_refused(cluster, raw_path):
    path = convert_disk(raw_path, "vpc")
    edit_vhd_footers(path, 60, struct.pack(">I", 4))

    assert "differencing" in get_publish_error(cluster, path)


def test_differencing_vhdx_is_refused(cluster, raw_path):
    path = convert_disk(raw_path, "vhdx")
    content = bytearray(path.read_bytes())
    content[content.index(b"metadata") + 65536 + 4] |= 2  # HasParent, in the first item.
    path.write_bytes(content)

    assert "Merge-VHD" in get_publish_error(cluster, path)


def test_vhdx_with_large_sectors_is_refused(cluster, raw_path):
    path = convert_disk(raw_path, "vhdx")
    content = bytearray(path.read_bytes())
    struct.pack_into("<I", content, content.index(b"metadata") + 65536 + 32, 4096)
    path.write_bytes(content)

    assert "logical_sector_size=4096" in get_publish_error(cluster, path)


def test_differencing_vdi_is_refused(cluster, raw_path):
    path = convert_disk(raw_path, "vdi")
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), b"\4", 76)

    assert "VBoxManage clonemedium" in get_publish_error(cluster, path)


def test_vmdk_snapshot_needs_its_unchanged_parent(cluster, directory, raw_path):
    parent_path = convert_disk(raw_path, "vmdk").rename(directory / "parent.vmdk")
    path = directory / "snapshot.vmdk"
    run_qemu_img("create", "-f", "vmdk", "-b", parent_path.name, "-F", "vmdk", path)
    parent, snapshot = parent_path.read_bytes(), path.read_bytes()

    subprocess.run(["qemu-io", "-c", "write 0 512", parent_path], check=True)
    assert "parent.vmdk' has changed" in get_publish_error(cluster, path)

    parent_path.unlink()
    assert "parent.vmdk', which does not exist" in get_publish_error(cluster, path)

    path.write_bytes(snapshot.replace(b"parentFileNameHint", b"#arentFileNameHint"))
    assert "does not name its parent" in get_publish_error(cluster, path)

    parent_path.write_bytes(parent)
    path.write_bytes(snapshot)
    assert publish_and_read(cluster, path) == CONTENT


@pytest.mark.parametrize("magic", [b"COWD", b"\xbe\xba\xfe\xca"])
def test_extent_of_an_esx_snapshot_is_refused(cluster, directory, magic):
    path = directory / "disk-000001-delta.vmdk"
    path.write_bytes(magic.ljust(MIB, b"\0"))

    assert "publish its descriptor" in get_publish_error(cluster, path)


@pytest.mark.parametrize("output_format", ["qcow", "qed"])
def test_unsupported_container_is_named_as_a_source_or_a_backing_file(cluster, directory, raw_path,
                                                                      output_format):
    path = convert_disk(raw_path, output_format).rename(directory / "base")

    for source in (path, create_overlay(directory / "top", "base", output_format)):
        error = get_publish_error(cluster, source).lower()
        assert f"has the format {output_format}" in error and "convert" in error


def test_flat_extent_of_a_split_vmdk_is_refused(cluster, directory):
    run_qemu_img("create", "-f", "vmdk", "-o", "subformat=twoGbMaxExtentFlat",
                 directory / "disk.vmdk", "3G")

    for name in ("disk-f001.vmdk", "disk-f002.vmdk"):
        assert "publish the descriptor" in get_publish_error(cluster, directory / name)


def test_extent_of_a_split_vmdk_is_refused(cluster, directory, raw_path):
    convert_disk(raw_path, "vmdk", "-o", "subformat=twoGbMaxExtentSparse")

    assert "publish the descriptor" in get_publish_error(cluster, next(directory.glob("*-s001")))


@pytest.mark.parametrize("subformat", ["dynamic", "fixed"])
def test_vhd_is_not_cut_to_its_chs_geometry(cluster, raw_path, subformat):
    path = convert_disk(raw_path, "vpc", "-o", f"force_size=on,subformat={subformat}")
    edit_vhd_footers(path, 28, b"wa\0\0")  # Azure's creator application.
    edit_vhd_footers(path, 56, struct.pack(">HBB", 240, 4, 17))

    assert publish_and_read(cluster, path) == CONTENT


@pytest.mark.parametrize("conversion", CONVERSIONS)
def test_truncated_container_never_gives_other_bytes(cluster, directory, raw_path, conversion):
    """Only a file that has lost nothing but padding or unused tables may be published."""
    content = CONTENT[:-MIB] + make_image_bytes(MIB // 2).hex().encode()
    raw_path.write_bytes(content)
    path = convert_disk(raw_path, *conversion.split())
    if "vpc" in conversion:
        path = path.rename(directory / "disk.vhd")
    data_path = next(directory.glob("golden*-*"), path)
    size = data_path.stat().st_size

    for new_size in (size - 1, size - 300, size - 512, size - 4096, size - 65536, size // 2, 600):
        os.truncate(data_path, new_size)
        result = cluster.run_command("image", "publish", "lab", path, "--json", expected_code=None)

        if result.returncode == 0:
            assert Path(json.loads(result.stdout)["data_path"]).read_bytes() == content, new_size
        else:
            assert (result.returncode, "truncated" in result.stderr) == (1, True), result.stderr
    assert result.returncode == 1


def test_qcow2_that_ends_inside_the_sector_of_a_compressed_cluster_is_published(cluster, directory):
    path = directory / "disk"
    run_qemu_img("create", "-f", "qcow2", path, "64K")
    subprocess.run(["qemu-io", "-c", "write -c -P 7 0 64K", path], check=True)
    assert path.stat().st_size % 512 != 0

    assert publish_and_read(cluster, path) == b"\7" * 65536


def test_truncated_vmdk_extent_is_refused(cluster, directory, raw_path):
    path = convert_disk(raw_path, "vmdk", "-o", "subformat=monolithicFlat")
    next(directory.glob("*-flat")).write_bytes(CONTENT[:MIB])

    assert "truncated" in get_publish_error(cluster, path)


def test_container_bytes_are_published_only_with_format_raw(cluster, raw_path):
    path = convert_disk(raw_path, "qcow2").rename(cluster.repository / "exported")

    assert "container" in get_publish_error(cluster, path, "--no-copy", expected_code=2)
    assert "qcow2" in get_publish_error(cluster, f"{cluster.start_array().uri}/{path.name}")
    assert publish_and_read(cluster, path, "--format", "raw") == path.read_bytes()


@pytest.mark.parametrize("output_format", ["raw", "qcow2"])
def test_disk_of_a_running_vm_is_refused(cluster, directory, raw_path, output_format):
    path = convert_disk(raw_path, output_format)
    arguments = ["qemu-system-x86_64", "-nodefaults", "-display", "none", "-m", 16]
    arguments += ["-drive", f"if=virtio,format={output_format},file={str(path).replace(',', ',,')}"]
    arguments += ["-debugcon", "stdio", "-global", "isa-debugcon.iobase=0x402"]
    virtual_machine = cluster.spawn_process("qemu", arguments)
    virtual_machine.wait_for_log("SeaBIOS")

    assert "running VM" in get_publish_error(cluster, path)

    virtual_machine.kill()
    assert publish_and_read(cluster, path) == CONTENT
