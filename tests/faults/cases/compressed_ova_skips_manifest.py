"""`image publish` refuses an OVA whose disk fails its manifest.

The trigger is a compressed or zipped OVA whose disk is not a .vmdk file and precedes the manifest and the descriptor,
as the shell's order in `tar cf lab.ova lab*` gives. The control is the same OVA without the outer layer.
"""

import hashlib

from common import MIB, WORK_DIRECTORY, assert_control, assert_property
from publish_ova import DESCRIPTOR
from publish_sources import (assert_control_publish, create_disk, find_wrong_publish, publish_source, run_shell,
                             start_cluster)

DISK_NAME = "lab-disk1.qcow2"
PACK_COMMAND = f"tar cf lab.ova {DISK_NAME} lab.mf lab.ovf; gzip -1kf lab.ova; zip -q1 lab.zip lab.ova"


def run_check():
    cluster = start_cluster()
    expected = create_disk(WORK_DIRECTORY / "golden.raw", 8 * MIB)
    run_shell(f"qemu-img convert -O qcow2 golden.raw {DISK_NAME}")
    disk_path = WORK_DIRECTORY / DISK_NAME
    (WORK_DIRECTORY / "lab.ovf").write_text(DESCRIPTOR.replace("disk1.vmdk", DISK_NAME))
    digest = hashlib.sha256(disk_path.read_bytes()).hexdigest()
    (WORK_DIRECTORY / "lab.mf").write_text(f"SHA256({DISK_NAME})= {digest}\n")
    run_shell(PACK_COMMAND)
    assert_control_publish(cluster, "intact", WORK_DIRECTORY / "lab.ova.gz", expected)

    with disk_path.open("r+b") as disk:
        disk.seek(4 * MIB)
        disk.write(b"damage")
    run_shell(f"rm lab.zip; {PACK_COMMAND}")
    result = publish_source(cluster, "plain", WORK_DIRECTORY / "lab.ova")
    assert_control("manifest" in result.stderr, f"the uncompressed OVA had exit_code={result.returncode}")
    failures = [failure for name in ("lab.ova.gz", "lab.zip")
                if (failure := find_wrong_publish(cluster, name, WORK_DIRECTORY / name, expected))]
    assert_property(not failures, "; ".join(failures))
    return "both damaged sources were refused"
