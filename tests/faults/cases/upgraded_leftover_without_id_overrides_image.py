"""A moved domain boots the images in its XML, also on leftover desktops that have never stored a creation ID.

Release 0.3.0 creates all desktops. The former domain keeps that release's XML until it is deleted. Its desktop is then
either a second disk, or loses its owner by `desktop reset --force`. In the control, the current release creates them.
"""

import os
import re
import uuid

from common import MIB, assert_control, assert_property, run_program
from libvirt_site import DOMAIN_XML, add_host, create_cluster
from lifecycle_site import DISK_XML, read_byte
from upgraded_leftover_desktop_overrides_image import restart_agent

DESKTOP_IDS = ("guest", "second")


def run_power_cycle(host):
    for command in ("start", "destroy"):
        host.run_virsh(command, "guest")
    return [read_byte(host.uri.replace("guest", name), 0) for name in DESKTOP_IDS]


def create_domain(host, image, binary, has_creation_id=True):
    host.run_virsh("undefine", "guest")
    restart_agent(host, binary)
    for name in DESKTOP_IDS:
        host.run_desktop_command("delete", name, expected_code=None)
        run_program(binary, "desktop", "create", name, "--image", image, "--run-directory", host.agent.run_directory,
                    "--repository", host.cluster.repository, "--key-file", host.cluster.key_file)
    restart_agent(host, os.environ["PRODUCT_BINARY"])
    disk_xml = DISK_XML.format(desktop_id="second", socket_path=host.agent.run_directory / "second.sock")
    xml = host.attach_desktop("guest", DOMAIN_XML.format(uuid=uuid.uuid4()).replace("</devices>", disk_xml + "</devices>"))
    host.xml = xml if has_creation_id else re.sub(r' creation-id="\d+"', "", xml)
    host.define_domain(host.xml)
    run_power_cycle(host)


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("other", b"\x02" * MIB)
    source, destination = add_host(cluster), add_host(cluster)
    for variable, assert_condition in (("PRODUCT_BINARY", assert_control), ("BINARY_0_3", assert_property)):
        values = {}
        for is_reset in (False, True):
            create_domain(source, "base", os.environ[variable])
            create_domain(destination, "other", os.environ[variable], has_creation_id=variable == "PRODUCT_BINARY")
            destination.run_virsh("undefine", "guest")
            if is_reset:
                destination.run_desktop_command("reset", *DESKTOP_IDS, "--force")
            destination.adopt_domain(source)
            values[is_reset] = run_power_cycle(destination)
        summary = f"desktops created by {variable}: first bytes by is_reset are {values}, expected [1, 1]"
        assert_condition(list(values.values()) == [[1, 1]] * 2, summary)
    return summary
