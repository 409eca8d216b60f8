"""`image publish` of backing chains whose files have holes beneath allocated clusters."""

import random
import subprocess

import pytest

from disk_images import publish_and_read, run_qemu_img
from local_cluster import MIB

DISK_SIZE = 40 * MIB
PREALLOCATED = "qcow2 -o preallocation=metadata"
PREALLOCATED_SNAPSHOT = "qcow2 -o preallocation=metadata,extended_l2=on"


@pytest.mark.parametrize("layers", [
    [PREALLOCATED],
    [PREALLOCATED, "qcow2", PREALLOCATED_SNAPSHOT, "qcow2"],
    ["raw", PREALLOCATED_SNAPSHOT],
    ["vmdk -o subformat=monolithicFlat", "vmdk", "qcow2"],
    ["vmdk -o subformat=twoGbMaxExtentFlat", "qcow2", PREALLOCATED_SNAPSHOT],
], ids="; ".join)
def test_every_written_sector_is_published(cluster, directory, layers):
    generator = random.Random(1)
    expected = bytearray(DISK_SIZE)
    parent_options = []
    for index, layer in enumerate(layers):
        disk_format, *options = layer.split()
        path = directory / f"layer{index}.{disk_format}"
        run_qemu_img("create", "-f", disk_format, *options, *parent_options, path, str(DISK_SIZE))
        commands = []
        for _ in range(20):
            length = 512 * generator.randint(1, 200)
            offset = generator.randrange(0, DISK_SIZE - length, 512)
            pattern = generator.randint(1, 255)
            expected[offset:offset + length] = bytes([pattern]) * length
            commands += ["-c", f"write -q -P {pattern} {offset} {length}"]
        subprocess.run(["qemu-io", "-f", disk_format, *commands, path], check=True)
        parent_options = ["-b", path.name, "-F", disk_format]

    assert publish_and_read(cluster, path, "--format", disk_format) == expected
