"""A replacement domain boots the image of a later `desktop reset --force --image`, which has removed the former owner.

`desktop config` writes the new domain's XML before that reset. In the control, the former domain is undefined before
the reset instead of after it.
"""

import uuid

from common import MIB, assert_control, assert_property
from leftover_keeps_former_domains_image import create_domain, run_power_cycle
from libvirt_site import DOMAIN_XML, add_host, create_cluster


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("exam", b"\x02" * MIB)
    host = add_host(cluster)
    for is_undefined, assert_condition in ((True, assert_control), (False, assert_property)):
        create_domain(host, "base", "B12")
        xml = host.attach_desktop("guest", DOMAIN_XML.format(uuid=uuid.uuid4()))
        if is_undefined:
            host.run_virsh("undefine", "guest")
        host.run_desktop_command("reset", "guest", "--force", "--image", "exam", "--label", "B13",
                                 variables=host.libvirt.variables)
        host.try_virsh("undefine", "guest")
        host.define_domain(xml)
        result = run_power_cycle(host)
        summary = f"{is_undefined=}: first byte and label are {result}, expected (2, 'B13')"
        assert_condition(result == (2, "B13"), summary)
    return summary
