"""With neither a defined domain nor an owner, `desktop reset ID --image` follows the XML that was made from that desktop.

The desktop has lost its owner to `desktop reset --force`, and the new XML is defined on another host. In the control, the
desktop has never been used.
"""

import uuid

from common import MIB, assert_control, assert_property
from leftover_keeps_former_domains_image import run_power_cycle
from libvirt_site import DOMAIN_XML, add_host, create_cluster


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("exam", b"\x02" * MIB)
    source, destination = add_host(cluster), add_host(cluster)
    for is_used, assert_condition in ((False, assert_control), (True, assert_property)):
        destination.remove_guest()
        source.run_desktop_command("delete", "guest")
        source.run_desktop_command("create", "guest", "--image", "base")
        if is_used:
            source.define_domain(source.attach_desktop("guest", DOMAIN_XML.format(uuid=uuid.uuid4())))
            run_power_cycle(source)
        source.run_virsh("undefine", "guest")
        source.run_desktop_command("reset", "guest", "--force")
        source.xml = source.attach_desktop("guest", DOMAIN_XML.format(uuid=uuid.uuid4()))
        source.run_desktop_command("reset", "guest", "--image", "exam", variables=source.libvirt.variables)
        destination.adopt_domain(source)
        value = run_power_cycle(destination)[0]
        summary = f"{is_used=}: the first byte is {value}, expected 2"
        assert_condition(value == 2, summary)
    return summary
