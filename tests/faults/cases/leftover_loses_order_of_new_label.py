"""A replacement domain that gets a leftover desktop's new label also boots the image of that label's order.

`desktop config` writes the new domain's XML before the label is set. In the control, the order follows its first power-on.
"""

import uuid

from common import MIB, assert_control, assert_property
from leftover_keeps_former_domains_image import create_domain, run_power_cycle
from libvirt_site import DOMAIN_XML, add_host, create_cluster


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("exam", b"\x02" * MIB)
    host = add_host(cluster)
    for has_run, assert_condition in ((True, assert_control), (False, assert_property)):
        create_domain(host, "base", "B12")
        xml = host.attach_desktop("guest", DOMAIN_XML.format(uuid=uuid.uuid4()))
        host.run_virsh("undefine", "guest")
        host.run_desktop_command("reset", "guest", "--label", "B13")
        host.define_domain(xml)
        if has_run:
            run_power_cycle(host)
        host.run_desktop_command("reset", "--label", "B13", "--all-hosts", "--image", "exam")
        result = run_power_cycle(host)
        summary = f"{has_run=}: first byte and label are {result}, expected (2, 'B13')"
        assert_condition(result == (2, "B13"), summary)
    return summary
