"""A domain's next power-on keeps the image and label that `desktop reset --force` has just given its desktop.

Release 0.3.0 creates the desktop. After the upgrade, `desktop config` runs again, as the upgrade steps require, and the
reset precedes the next power-on. The order for the new label assigns the image `exam`. The control omits --force.
"""

import os
import uuid

from common import MIB, assert_control, assert_property, run_program
from libvirt_site import DOMAIN_XML, add_host, create_cluster
from upgraded_leftover_desktop_overrides_image import restart_agent


def run_power_cycle(host):
    for command in ("start", "destroy"):
        host.run_virsh(command, "guest")
    return host.read_bytes(0, 1)[0], host.get_desktop_info()[0]["label"]


def create_upgraded_domain(host):
    host.remove_guest()
    old_binary, xml = os.environ["BINARY_0_3"], DOMAIN_XML.format(uuid=uuid.uuid4())
    options = ("--run-directory", host.agent.run_directory, "--repository", host.cluster.repository, "--key-file",
               host.cluster.key_file)
    restart_agent(host, old_binary)
    run_program(old_binary, "desktop", "create", "guest", "--image", "base", "--label", "B12", *options)
    xml_path = host.agent.run_directory.parent / "original.xml"
    xml_path.write_text(xml)
    host.define_domain(run_program(old_binary, "desktop", "config", "guest", "--domain", xml_path, *options).stdout)
    for command in ("start", "destroy"):
        host.run_virsh(command, "guest")
    restart_agent(host, os.environ["PRODUCT_BINARY"])
    host.define_domain(host.attach_desktop("guest", xml))


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("exam", b"\x02" * MIB)
    host = add_host(cluster)
    for options, assert_condition in (((), assert_control), (("--force",), assert_property)):
        create_upgraded_domain(host)
        host.run_desktop_command("reset", "guest", "--label", "B13", *options, variables=host.libvirt.variables)
        host.run_desktop_command("reset", "--label", "B13", "--all-hosts", "--image", "exam")
        result = run_power_cycle(host)
        summary = f"{options=}: first byte and label are {result}, expected (2, 'B13')"
        assert_condition(result == (2, "B13"), summary)
    return summary
