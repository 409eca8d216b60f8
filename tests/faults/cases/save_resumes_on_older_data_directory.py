"""A managed save does not resume on a copy of the data directory from two runs earlier, also after a host reboot."""

import shutil

from common import WORK_DIRECTORY, assert_property, run_program
from libvirt_site import create_cluster
from lifecycle_site import add_host, summarize_result


def run_check():
    host = add_host(create_cluster())
    directory, backup_directory = host.agent.data_directory / "agent/desktops", WORK_DIRECTORY / "backup"
    host.start_clean_guest()
    host.write_from_qemu(4096, 0xA1)
    run_program("cp", "-a", directory, backup_directory)
    for value in (0xB2, 0xC3):
        for command in ("managedsave", "start"):
            host.run_virsh(command, "guest")
        host.write_from_qemu(4096, value)
    host.run_virsh("managedsave", "guest")
    host.crash_and_restart()  # It ends the monitor, which would report the save again.
    host.agent.stop()
    for path in (directory, host.agent.run_directory):
        shutil.rmtree(path)
    run_program("cp", "-a", backup_directory, directory)
    host.agent.start()
    start = host.try_virsh("start", "guest")
    assert_property(start.returncode != 0, "the save resumed on an older disk")
    return summarize_result(start)
