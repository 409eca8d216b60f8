"""`desktop reset ID --image` follows the domain to another host, also if the command cannot read libvirt's files.

The desktop was created again after `desktop config`, and has no owner. In the control, the command can read those files.
"""

import uuid

from common import MIB, assert_control, assert_property
from leftover_desktop_overrides_image import boot_moved_domain
from libvirt_site import DOMAIN_XML, add_host, create_cluster
from unprivileged_reset_reaches_next_domain import reset_without_privileges


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("exam", b"\x02" * MIB)
    source, destination = add_host(cluster), add_host(cluster)
    destination.remove_guest()
    for can_read_definitions, assert_condition in ((True, assert_control), (False, assert_property)):
        source.run_virsh("undefine", "guest")
        source.xml = source.attach_desktop("guest", DOMAIN_XML.format(uuid=uuid.uuid4()))
        source.define_domain(source.xml)
        source.run_desktop_command("delete", "guest")
        source.run_desktop_command("create", "guest", "--image", "base")
        reset_without_privileges(source, "exam", can_read_definitions)
        value = boot_moved_domain(source, destination)
        summary = f"{can_read_definitions=}: the moved domain read {value=}, expected=2"
        assert_condition(value == 2, summary)
        source.run_desktop_command("delete", "guest")
        source.run_desktop_command("create", "guest", "--image", "base")
    return summary
