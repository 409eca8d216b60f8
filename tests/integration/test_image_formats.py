"""`image publish` of disk image containers."""

import gzip
import subprocess
import tarfile
from pathlib import Path

import pytest

from local_cluster import MIB, make_image_bytes

CONTENT = make_image_bytes(MIB) + bytes(6 * MIB) + b"text" * (MIB // 4)


def run_qemu_img(*arguments):
    subprocess.run(["qemu-img", *arguments], check=True)


def convert_disk(raw_path, output_format, *options):
    """Return a container whose name says nothing about its format."""
    path = raw_path.with_name("golden disk:1")
    run_qemu_img("convert", "-f", "raw", "-O", output_format, *options, raw_path, path)
    return path


def create_overlay(path, backing_name, backing_format):
    path.parent.mkdir(exist_ok=True)
    options = ["-u", "-f", "qcow2", "-b", backing_name, "-F", backing_format]
    run_qemu_img("create", *options, path, str(len(CONTENT)))
    return path


def publish_and_read(cluster, source, *options):
    result = cluster.run_json_command("image", "publish", "lab", source, *options)
    return Path(result["data_path"]).read_bytes()


def get_publish_error(cluster, source, *options, expected_code=1):
    arguments = ["image", "publish", "lab", source, *options]
    result = cluster.run_command(*arguments, expected_code=expected_code)
    assert cluster.run_json_command("image", "list") == []
    return result.stderr


@pytest.fixture
def raw_path(directory):
    path = directory / "disk.raw"
    path.write_bytes(CONTENT)
    return path


@pytest.mark.parametrize("conversion", [
    "qcow2",
    "qcow2 -c",
    "vmdk",
    "vmdk -o subformat=streamOptimized",
    "vmdk -o subformat=monolithicFlat",
    "vpc -o force_size=on",
    "vpc -o force_size=on,subformat=fixed",
    "vhdx",
    "vdi",
])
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


def test_external_data_file_is_refused(cluster, directory, raw_path):
    path = convert_disk(raw_path, "qcow2", "-o", f"data_file={directory}/data")

    assert "external data file" in get_publish_error(cluster, path)


def test_differencing_vhd_is_refused(cluster, raw_path):
    path = convert_disk(raw_path, "vpc")
    content = bytearray(path.read_bytes())
    content[-512 + 63] = 4  # The disk type in the footer.
    path.write_bytes(content)

    assert "differencing" in get_publish_error(cluster, path)


@pytest.mark.parametrize("output_format", ["qcow2", "vmdk", "vpc", "vhdx", "vdi"])
def test_truncated_container_is_refused(cluster, raw_path, output_format):
    path = convert_disk(raw_path, output_format)
    path.write_bytes(path.read_bytes()[:-3 * MIB // 2])

    assert str(path) in get_publish_error(cluster, path)


def test_truncated_vmdk_extent_is_refused(cluster, directory, raw_path):
    path = convert_disk(raw_path, "vmdk", "-o", "subformat=monolithicFlat")
    next(directory.glob("*-flat")).write_bytes(CONTENT[:MIB])

    assert "truncated" in get_publish_error(cluster, path)


def test_archives_are_refused(cluster, directory, raw_path):
    with tarfile.open(directory / "appliance.ova", "w") as archive:
        archive.add(raw_path)
    (directory / "disk.gz").write_bytes(gzip.compress(CONTENT))

    assert "OVA" in get_publish_error(cluster, directory / "appliance.ova")
    assert "gzip" in get_publish_error(cluster, directory / "disk.gz")


def test_container_bytes_are_published_only_with_format_raw(cluster, raw_path):
    path = convert_disk(raw_path, "qcow2").rename(cluster.repository / "exported")

    assert "container" in get_publish_error(cluster, path, "--no-copy", expected_code=2)
    assert "qcow2" in get_publish_error(cluster, f"{cluster.start_array().uri}/{path.name}")
    assert publish_and_read(cluster, path, "--format", "raw") == path.read_bytes()


@pytest.mark.parametrize("output_format", ["raw", "qcow2"])
def test_disk_of_a_running_vm_is_refused(cluster, directory, raw_path, output_format):
    path = convert_disk(raw_path, output_format)
    arguments = ["qemu-system-x86_64", "-nodefaults", "-display", "none", "-m", 16]
    arguments += ["-drive", f"if=virtio,format={output_format},file={path}"]
    arguments += ["-debugcon", "stdio", "-global", "isa-debugcon.iobase=0x402"]
    virtual_machine = cluster.spawn_process("qemu", arguments)
    virtual_machine.wait_for_log("SeaBIOS")

    assert "running VM" in get_publish_error(cluster, path)

    virtual_machine.kill()
    assert publish_and_read(cluster, path) == CONTENT
