"""A moved domain boots the image in its XML, also if a deleted domain has left a desktop with its ID.

Release 0.3.0 creates both desktops. Both hosts are then upgraded, and `desktop config` runs again, as the upgrade steps
require. In the control, the current release creates them.
"""

import os
import uuid

from common import MIB, assert_control, assert_property, run_program
from leftover_desktop_overrides_image import boot_moved_domain
from libvirt_site import DOMAIN_XML, add_host, create_cluster


def restart_agent(host, binary):
    host.agent.stop()
    host.agent.arguments[0] = binary
    host.agent.start()


def create_domain(host, image, binary):
    restart_agent(host, binary)
    run_program(binary, "desktop", "create", "guest", "--image", image, "--run-directory", host.agent.run_directory,
                "--repository", host.cluster.repository, "--key-file", host.cluster.key_file)
    restart_agent(host, os.environ["PRODUCT_BINARY"])
    host.xml = host.attach_desktop("guest", DOMAIN_XML.format(uuid=uuid.uuid4()))
    host.define_domain(host.xml)
    for command in ("start", "destroy"):
        host.run_virsh(command, "guest")


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("other", b"\x02" * MIB)
    source, destination = add_host(cluster), add_host(cluster)
    destination.remove_guest()
    for variable, assert_condition in (("PRODUCT_BINARY", assert_control), ("BINARY_0_3", assert_property)):
        source.remove_guest()
        create_domain(source, "base", os.environ[variable])
        create_domain(destination, "other", os.environ[variable])
        destination.run_virsh("undefine", "guest")
        value = boot_moved_domain(source, destination)
        summary = f"desktops created by {variable}: the moved domain read {value=}, expected=1"
        assert_condition(value != 2, summary)
    return summary
