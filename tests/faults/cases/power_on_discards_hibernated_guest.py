"""A guest is not offered ACPI hibernation (S4) if the next start would discard the hibernated session."""

from common import MIB, assert_control, assert_property
from libvirt_site import DOMAIN_XML, GUEST_UUID, add_host, create_cluster
from lifecycle_site import enable_acpi
from next_user_gets_previous_disk import next_boot_has_write

# Waits for a key with INT 16h, then writes the ACPI S4 request 0x2800 to port 0x604.
BOOT_SECTOR = bytes.fromhex("31c0 cd16 ba0406 b80028 ef ebfe").ljust(510, b"\0") + b"\x55\xaa"


def offers_hibernation(host):
    """QEMU omits the _S4 object from the guest's ACPI tables if disable_s4 is set."""
    device_tree = host.run_virsh("qemu-monitor-command", "guest", "--hmp", "info qtree")
    assert_control("disable_s4 = " in device_tree, "QEMU has no property disable_s4")
    return "disable_s4 = 0" in device_tree


def run_check():
    host = add_host(create_cluster(BOOT_SECTOR.ljust(MIB, b"\x01")))
    host.define_domain(host.attach_desktop("guest", enable_acpi(DOMAIN_XML.format(uuid=GUEST_UUID))))
    host.start_and_write()
    host.run_virsh("managedsave", "guest")
    host.run_virsh("start", "guest")
    assert_control(host.has_write(), "a managed save lost the write")
    if not offers_hibernation(host):
        return "the guest is not offered hibernation"
    assert_property(next_boot_has_write(host), "the start after a hibernation discarded the guest's disk")
    return "the hibernated guest kept its disk"
