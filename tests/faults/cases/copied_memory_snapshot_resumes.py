"""Saved memory resumes only on the disk that it left, also if it is a later copy of a snapshot's memory file."""

import shutil

from common import WORK_DIRECTORY, assert_control, assert_property
from libvirt_site import add_host, create_cluster


def run_check(has_evidence=True):
    host = add_host(create_cluster())
    if not has_evidence:
        host.disable_monitors()
    memory_path = WORK_DIRECTORY / "guest.memory"
    host.run_virsh("start", "guest")
    host.wait_for_run_metadata()
    host.run_virsh("snapshot-create-as", "guest", "first", "--memspec", f"file={memory_path}",
                   *([] if has_evidence else ["--no-metadata"]))
    host.write_from_qemu(4096, 0xB2)
    host.run_virsh("save", "guest", WORK_DIRECTORY / "guest.save")
    assert_control(host.try_virsh("restore", memory_path).returncode != 0, "the original memory file resumed")
    copy_path = shutil.copy(memory_path, WORK_DIRECTORY / "copy.memory")
    assert_property(host.try_virsh("restore", copy_path).returncode != 0, "the copy resumed on a newer disk")
    return "the copy was refused"
