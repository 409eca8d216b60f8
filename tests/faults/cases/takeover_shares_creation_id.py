"""A domain that returns to its first host boots its own image, also if another domain has taken over its desktop there.

The takeover is `desktop reset --force`, `desktop config` and a power-on. The control omits --force.
"""

import uuid

from common import MIB, assert_control, assert_property
from leftover_keeps_former_domains_image import create_domain, run_power_cycle
from libvirt_site import DOMAIN_XML, add_host, create_cluster


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("exam", b"\x02" * MIB)
    host = add_host(cluster)
    for options, assert_condition in (((), assert_control), (("--force",), assert_property)):
        create_domain(host, "base", "C3")
        host.run_virsh("undefine", "guest")
        host.run_desktop_command("reset", "guest", "--image", "exam", "--label", "B12", *options,
                                 variables=host.libvirt.variables)
        host.define_domain(host.attach_desktop("guest", DOMAIN_XML.format(uuid=uuid.uuid4())))
        assert_control(run_power_cycle(host) == (2, "B12"), "the second domain lacks its settings")
        host.run_virsh("undefine", "guest")
        host.define_domain(host.xml)
        result = run_power_cycle(host)
        summary = f"{options=}: first byte and label are {result}, expected (not 2, 'C3')"
        assert_condition(result[1] == "C3", summary)
    return summary
