"""After `set-lifecycle-action` and a power-off, the next boot gets a clean disk, also without the hook's monitor."""

import os
import signal

from common import MIB, assert_control, assert_property, wait_until
from libvirt_site import create_cluster
from lifecycle_site import add_host, enable_acpi
from next_user_gets_previous_disk import BOOT_SECTOR, next_boot_has_write

SET_RESTART_ARGUMENTS = ("set-lifecycle-action", "guest", "poweroff", "restart", "--live")


def run_check():
    host = add_host(create_cluster(BOOT_SECTOR.ljust(MIB, b"\x01")))
    host.define_domain(enable_acpi(host.xml))
    host.start_and_write()
    host.run_virsh(*SET_RESTART_ARGUMENTS)
    wait_until(lambda: "<on_poweroff>destroy" in host.run_virsh("dumpxml", "guest"), 30)
    assert_control(not next_boot_has_write(host), "with the monitor, the next boot kept the write")

    host.write_marker()
    assert_control(wait_until(lambda: len(host.find_pids("bootcache")) == 1, 30), "expected one monitor process")
    [monitor_pid] = host.find_pids("bootcache")
    os.kill(monitor_pid, signal.SIGKILL)
    host.run_virsh(*SET_RESTART_ARGUMENTS)
    assert_property(not next_boot_has_write(host), "without the monitor, the guest booted with the previous user's write")
    return "the next boot did not get the previous user's write"
