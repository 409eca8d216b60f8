"""An image that ends inside a sector gives a disk whose last sector is complete and writable."""

import subprocess

import nbd
import pytest

from desktop_disk import connect_disk, read_disk
from local_cluster import connect_nbd, make_image_bytes
from processes import TIMEOUT_SECONDS

SECTOR_SIZE = 512
IMAGE = make_image_bytes(1_000_000)
LAST_SECTOR_OFFSET = len(IMAGE) // SECTOR_SIZE * SECTOR_SIZE
PADDED_IMAGE = IMAGE.ljust(LAST_SECTOR_OFFSET + SECTOR_SIZE, b"\0")


@pytest.fixture(autouse=True)
def publish_image(cluster):
    cluster.start_hosts()
    cluster.publish_image("base", IMAGE, "--format", "raw")


def export_desktop(cluster, file_name):
    cluster.run_desktop_command("export", "desktop", cluster.directory / file_name)
    return (cluster.directory / file_name).read_bytes()


def test_qemu_writes_the_last_sector_and_reads_it_after_a_restart(cluster):
    uri = cluster.create_desktop("desktop", "base")

    def run_qemu_io(command):
        subprocess.run(["qemu-io", "-f", "raw", "-c", f"{command} {LAST_SECTOR_OFFSET} 512", uri],
                       check=True, timeout=TIMEOUT_SECONDS)

    run_qemu_io("read")
    assert export_desktop(cluster, "unwritten.raw") == PADDED_IMAGE
    run_qemu_io("write -P 7")
    cluster.agents[0].restart()
    run_qemu_io("read -P 7")
    assert export_desktop(cluster, "written.raw") == IMAGE[:LAST_SECTOR_OFFSET] + b"\7" * 512


@pytest.mark.parametrize("frontend", ["nbd", "vhost-user"])
def test_padding_reads_as_zeroes_until_it_is_written(cluster, frontend):
    address = cluster.create_desktop("desktop", "base", "--frontend", frontend)
    assert read_disk(address) == PADDED_IMAGE
    with connect_disk(address) as disk:
        disk.run_request("write", 0, SECTOR_SIZE)
        disk.run_request("write", LAST_SECTOR_OFFSET, SECTOR_SIZE)
        content = disk.read_content()
    assert content[LAST_SECTOR_OFFSET:] == content[:SECTOR_SIZE] != IMAGE[:SECTOR_SIZE]


def test_size_query_unaligned_requests_and_block_status_include_the_padding(cluster):
    uri = cluster.create_desktop("desktop", "base")
    query = nbd.NBD()
    query.set_opt_mode(True)
    query.connect_uri(uri)
    query.opt_info()
    assert query.get_size() == len(PADDED_IMAGE)
    query.opt_abort()
    with connect_nbd(uri) as disk:
        assert disk.pread(8, len(IMAGE) + 100) == bytes(8)
        disk.pwrite(b"x", len(IMAGE) + 1)
        assert disk.pread(4, len(IMAGE) - 1) == IMAGE[-1:] + b"\0x\0"
        disk.zero(1, len(IMAGE) + 1)
    copy_path = cluster.directory / "copy.raw"
    subprocess.run(["nbdcopy", uri, copy_path], check=True, timeout=TIMEOUT_SECONDS)
    assert copy_path.read_bytes() == PADDED_IMAGE
