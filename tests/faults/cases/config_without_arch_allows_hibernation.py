"""`desktop config` disables ACPI hibernation, after which the next start would discard the session.

The trigger is domain XML whose <type> has no arch attribute, for which libvirt uses the host's architecture.
"""

import xml.etree.ElementTree as ElementTree

from common import assert_control, assert_property
from libvirt_site import DOMAIN_XML, GUEST_UUID, add_host, create_cluster


def is_hibernation_disabled(host, has_arch):
    domain = ElementTree.fromstring(DOMAIN_XML.format(uuid=GUEST_UUID))
    ElementTree.SubElement(ElementTree.SubElement(domain, "features"), "acpi")
    domain.find("os/type").attrib.pop("arch", None)
    if has_arch:
        domain.find("os/type").set("arch", "x86_64")
    host.define_domain(host.attach_desktop("guest", ElementTree.tostring(domain, encoding="unicode")))
    host.run_virsh("start", "guest")
    running_domain = ElementTree.fromstring(host.run_virsh("dumpxml", "guest"))
    host.run_virsh("destroy", "guest")
    assert_control(running_domain.find("os/type").get("arch") == "x86_64", "the guest is not x86_64")
    return running_domain.find("pm/suspend-to-disk[@enabled='no']") is not None


def run_check():
    host = add_host(create_cluster())
    assert_control(is_hibernation_disabled(host, has_arch=True), "hibernation is offered with arch='x86_64'")
    assert_property(is_hibernation_disabled(host, has_arch=False), "hibernation is offered to an x86_64 ACPI guest")
    return "hibernation is disabled"
