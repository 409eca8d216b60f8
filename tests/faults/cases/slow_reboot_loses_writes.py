"""`virsh reboot` keeps the writes of a guest that needs some seconds to shut down."""

import time

from common import MIB, assert_control, assert_property, wait_until
from libvirt_site import create_cluster
from lifecycle_site import add_host, enable_acpi
from next_user_gets_previous_disk import next_boot_has_write

# Enables the power button, waits for a press and acknowledges it, waits for a key, and requests ACPI S5.
BOOT_CODE = bytes.fromhex("ba0206 b80001 ef ba0006 ed a90001 74fa ef 31c0 cd16 ba0406 b80020 ef ebfe")
PM1_ENABLE_PORT = 0x602


def run_check():
    host = add_host(create_cluster((BOOT_CODE.ljust(510, b"\0") + b"\x55\xaa").ljust(MIB, b"\x01")))
    host.define_domain(enable_acpi(host.xml))
    host.start_and_write()
    command = ["qemu-monitor-command", "guest", "--hmp", f"i /h {PM1_ENABLE_PORT}"]
    assert_control(wait_until(lambda: "= 0x0100" in host.run_virsh(*command), 60), "the power button is disabled")
    host.run_virsh("reboot", "guest")
    time.sleep(2)
    assert_property(next_boot_has_write(host), "the reboot lost the write")
    return "the reboot kept the write"
