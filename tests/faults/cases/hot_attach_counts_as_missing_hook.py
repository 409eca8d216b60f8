"""A refused hot attach, for which libvirt calls no hook, is not reported as a start without the hook."""

from common import assert_control, assert_property
from libvirt_site import create_cluster
from lifecycle_site import add_host, enable_acpi, read_byte


def run_check():
    host = add_host(create_cluster())
    host.define_domain(enable_acpi(host.xml))
    read_byte(host.cluster.create_desktop("data", "base", agent=host.agent), 0)
    host.start_and_write()
    assert_control(host.try_hot_attach("data").returncode != 0, "a used desktop was attached")
    assert_property(not any(desktop["has_missed_hook"] for desktop in host.get_desktop_info()),
                    "a desktop has has_missed_hook=true")
    return "no missing hook was reported"
