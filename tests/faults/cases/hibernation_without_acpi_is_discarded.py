"""A hibernated guest keeps its disk, also if it hibernates although ACPI does not offer that."""

from common import MIB, assert_control, assert_property
from libvirt_site import add_host, create_cluster
from lifecycle_site import enable_acpi
from next_user_gets_previous_disk import next_boot_has_write
from power_on_discards_hibernated_guest import BOOT_SECTOR, offers_hibernation


def run_check():
    host = add_host(create_cluster(BOOT_SECTOR.ljust(MIB, b"\x01")))
    host.define_domain(host.attach_desktop("guest", enable_acpi(host.xml)))
    host.start_and_write()
    assert_control(not offers_hibernation(host), "ACPI offers hibernation")
    assert_property(next_boot_has_write(host), "the start after a hibernation discarded the guest's disk")
    return "the hibernated guest kept its disk"
