"""A power-off later than the hook's --reboot-timeout after an ignored `virsh reboot` discards the writes."""

from common import MIB, assert_control, assert_property
from libvirt_site import add_host, create_cluster
from next_user_gets_previous_disk import BOOT_SECTOR, next_boot_has_write

REBOOT_TIMEOUT_S = 0.1


def set_reboot_timeout(host, timeout_s):
    host.hook_path.write_text(host.hook_path.read_text().replace(" -- ", f" --reboot-timeout {timeout_s}s -- "))


def run_check():
    host = add_host(create_cluster(BOOT_SECTOR.ljust(MIB, b"\x01")))
    set_reboot_timeout(host, REBOOT_TIMEOUT_S)
    host.define_domain(host.xml.replace("<devices>", "<features><acpi/></features><devices>"))
    host.start_and_write()
    assert_control(not next_boot_has_write(host), "an ordinary power cycle kept the write")
    host.write_marker()
    host.run_virsh("reboot", "guest")
    assert_property(not next_boot_has_write(host), "after a power-off, the guest booted with the previous user's write")
    return "the next boot did not get the previous user's write"
