"""A copy of a snapshot's memory is refused after a later write, also if the data disk is slow during two snapshots."""

import shutil
import subprocess
import time

from common import WORK_DIRECTORY, assert_control, assert_property, wait_until
from libvirt_site import create_cluster
from lifecycle_site import add_host
from moved_memory_snapshot_resumes import MEMORY_PATH, SAVE_PATH, delay_snapshots, read_label, take_snapshot


def run_check():
    host = add_host(create_cluster())
    host.add_second_desktop("second")
    delay_snapshots(host)
    for is_slow, assert_condition in ((False, assert_control), (True, assert_property)):
        host.start_clean_guest("second")
        host.write_from_qemu(4096, 0xA1)
        time.sleep(2)
        if is_slow:
            tracer = subprocess.Popen(["strace", "-f", "-o", WORK_DIRECTORY / "trace", "-p", str(host.agent.pid),
                                       "--trace=fdatasync,fsync", "--inject=fdatasync,fsync:delay_exit=500000"])
            time.sleep(1)
        take_snapshot(host)
        label = read_label(host)
        MEMORY_PATH.unlink()
        host.run_virsh("snapshot-create-as", "guest", "--no-metadata", "--memspec", f"file={MEMORY_PATH}",
                       "--diskspec", "vdb,snapshot=no")
        is_relabelled = wait_until(lambda label=label: read_label(host) != label, 5)
        if is_slow:
            tracer.terminate()
            tracer.wait()
        host.write_from_qemu(4096, 0xB2)
        host.run_virsh("save", "guest", SAVE_PATH)
        copy_path = shutil.copy(MEMORY_PATH, WORK_DIRECTORY / "copy.memory")
        is_resumed = host.try_virsh("restore", copy_path).returncode == 0
        assert_condition(not is_resumed, f"{is_slow=} {is_relabelled=}: the copy resumed on a newer disk")
    return "the copy was refused"
