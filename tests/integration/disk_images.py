"""Creates disk image files, and publishes them."""

import subprocess
from pathlib import Path

from local_cluster import MIB, make_image_bytes

CONTENT = make_image_bytes(MIB) + bytes(6 * MIB) + b"text" * (MIB // 4)


def run_qemu_img(*arguments):
    subprocess.run(["qemu-img", *arguments], check=True)


def convert_disk(raw_path, output_format, *options):
    """Return a container whose name says nothing about its format."""
    path = raw_path.with_name("golden disk:1,2")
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
