"""After `set-lifecycle-action` and a power-off, the next boot gets a clean disk, also before the monitor's next check."""

import os
import signal

from common import MIB, assert_control, assert_property, wait_until
from killed_lifecycle_monitor_keeps_previous_disk import SET_RESTART_ARGUMENTS
from libvirt_site import create_cluster
from lifecycle_site import add_host, enable_acpi
from next_user_gets_previous_disk import BOOT_SECTOR, next_boot_has_write


def run_check():
    host = add_host(create_cluster(BOOT_SECTOR.ljust(MIB, b"\x01")))
    host.define_domain(enable_acpi(host.xml))
    host.start_and_write()
    assert_control(wait_until(lambda: len(host.find_pids("bootcache")) == 1, 30), "expected one monitor process")
    os.kill(host.find_pids("bootcache")[0], signal.SIGSTOP)
    host.run_virsh(*SET_RESTART_ARGUMENTS)
    assert_property(not next_boot_has_write(host), "the guest booted with the previous user's write")
    return "the next boot did not get the previous user's write"
