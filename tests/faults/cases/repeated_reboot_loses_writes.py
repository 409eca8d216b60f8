"""`virsh reboot` keeps the writes, also if the guest has ignored an earlier one for longer than --reboot-timeout.

In the control, the power-off is final without the second command, although libvirtd has restarted since the first.
"""

import time

from common import MIB, assert_control, assert_property
from ignored_reboot_expires import set_reboot_timeout
from libvirt_site import create_cluster
from lifecycle_site import add_host, enable_acpi
from next_user_gets_previous_disk import BOOT_SECTOR, power_off_from_guest

REBOOT_TIMEOUT_S = 6


def ignore_reboot(host):
    host.start_and_write()
    host.run_virsh("reboot", "guest")
    host.restart_libvirtd()
    time.sleep(REBOOT_TIMEOUT_S + 1)


def run_check():
    host = add_host(create_cluster(BOOT_SECTOR.ljust(MIB, b"\x01")))
    set_reboot_timeout(host, REBOOT_TIMEOUT_S)
    host.define_domain(enable_acpi(host.xml))
    ignore_reboot(host)
    power_off_from_guest(host)
    states = host.get_domain_state(), host.get_desktop_info()[0]["guest_state"]
    assert_control(states == ("shut off", "off"), f"after the timeout and a power-off, {states=}")
    ignore_reboot(host)
    host.run_virsh("reboot", "guest")
    power_off_from_guest(host)
    assert_property(host.get_domain_state() == "running" and host.has_write(), "the second reboot powered the guest off")
    return "the second reboot kept the write"
