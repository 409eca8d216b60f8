"""If every read ends at one sector of a container's table or data, the publish is correct or fails."""

import struct

from common import MIB, assert_property, run_program
from fault_file_system import FaultFileSystem
from publish_sources import assert_control_publish, create_disk, find_wrong_publish, start_cluster

SECTOR_SIZE = 512
QCOW2_OFFSET_MASK = 0x00FFFFFFFFFFFE00


def find_qcow2_table_sector(path):
    content = path.read_bytes()
    (l1_offset,) = struct.unpack_from(">Q", content, 40)
    (l1_entry,) = struct.unpack_from(">Q", content, l1_offset)
    return (l1_entry & QCOW2_OFFSET_MASK) // SECTOR_SIZE


def run_check():
    cluster = start_cluster()
    share = FaultFileSystem("share")
    directory = share.backing_directory
    content = create_disk(directory / "disk.raw", 8 * MIB)
    for file_name, *options in (("plain.qcow2",), ("virtualbox.vdi",), ("sparse.vmdk",),
                                ("flat.vmdk", "-o", "subformat=monolithicFlat"),
                                ("split.vmdk", "-o", "subformat=twoGbMaxExtentSparse")):
        run_program("qemu-img", "convert", "-O", file_name.split(".")[1], *options, directory / "disk.raw",
                    directory / file_name)
    run_program("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", "disk.raw", directory / "snapshot.qcow2")

    data_sector = 6 * MIB // SECTOR_SIZE - 8
    triggers = [("plain.qcow2", find_qcow2_table_sector(directory / "plain.qcow2"))]
    triggers += [(file_name, data_sector) for file_name in
                 ("plain.qcow2", "virtualbox.vdi", "sparse.vmdk", "flat.vmdk", "split.vmdk", "snapshot.qcow2")]
    failures = []
    for index, (file_name, sector) in enumerate(triggers):
        source = share.get_directory() / file_name
        assert_control_publish(cluster, f"control{index}", source, content)
        with share.inject_fault(end_of_file_sector=sector):
            failure = find_wrong_publish(cluster, f"image{index}", source, content)
        if failure:
            failures.append(f"{file_name} sector={sector}: {failure}")
    assert_property(not failures, "; ".join(failures))
    return f"{len(triggers)} publishes were correct or failed"
