"""`desktop reset ID --image` follows a domain that is defined after it to a host whose agent is of release 0.4.0.

In the control, the domain is defined before the command, whose order then names its UUID.
"""

import os
import uuid

from common import MIB, assert_control, assert_property
from leftover_desktop_overrides_image import boot_moved_domain
from libvirt_site import DOMAIN_XML, add_host, create_cluster
from upgraded_leftover_desktop_overrides_image import restart_agent


def assign_and_move(source, destination, is_defined):
    source.remove_guest()
    source.run_desktop_command("create", "guest", "--image", "base")
    source.xml = source.attach_desktop("guest", DOMAIN_XML.format(uuid=uuid.uuid4()))
    if is_defined:
        source.define_domain(source.xml)
    source.run_desktop_command("reset", "guest", "--image", "exam")
    source.define_domain(source.xml)
    return boot_moved_domain(source, destination)


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("exam", b"\x02" * MIB)
    source, destination = add_host(cluster), add_host(cluster)
    destination.remove_guest()
    assert_control(assign_and_move(source, destination, False) == 2, "a current agent ignored the assignment")
    restart_agent(destination, os.environ["BINARY_0_4"])
    for is_defined, assert_condition in ((True, assert_control), (False, assert_property)):
        value = assign_and_move(source, destination, is_defined)
        summary = f"{is_defined=}: the moved domain read {value=}, expected=2"
        assert_condition(value == 2, summary)
    return summary
