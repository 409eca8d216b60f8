"""`desktop reset ID --image` for the domain that is defined on a host does not change a domain on another host.

Domain B takes over a desktop, and moves before its first power-on. The trigger is that its image was chosen before `desktop config`.
"""
import uuid
from common import MIB, assert_control, assert_property
from libvirt_site import DOMAIN_XML, add_host, create_cluster
from leftover_keeps_former_domains_image import run_power_cycle


def run_check():
    cluster = create_cluster()
    for value in (5, 7):
        cluster.publish_image(f"i{value}", bytes([value]) * MIB)
    first, second = add_host(cluster), add_host(cluster)

    def run_reset(*options):
        first.run_desktop_command("reset", "guest", *options, variables=first.libvirt.variables)

    for is_separate, assert_condition in ((False, assert_control), (True, assert_property)):
        for host in (first, second):
            host.remove_guest()
        cluster.create_desktop("guest", "base", agent=first.agent)
        first.define_domain(first.attach_desktop("guest", DOMAIN_XML.format(uuid=uuid.uuid4())))
        run_power_cycle(first)
        first.run_virsh("undefine", "guest")
        if is_separate:
            run_reset("--force")
            run_reset("--image", "i5")
        else:
            run_reset("--force", "--image", "i5")
        first.xml = first.attach_desktop("guest", DOMAIN_XML.format(uuid=uuid.uuid4()))
        second.adopt_domain(first)
        assert_control(run_power_cycle(second)[0] == 5, "domain B did not boot i5")
        first.define_domain(first.attach_desktop("guest", DOMAIN_XML.format(uuid=uuid.uuid4())))
        run_reset("--image", "i7")
        values = run_power_cycle(first)[0], run_power_cycle(second)[0]
        assert_condition(values == (7, 5), f"{is_separate=}: the domains booted {values}; expected (7, 5)")
    return "each domain booted its image"
