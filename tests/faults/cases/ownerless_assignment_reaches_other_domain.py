"""`desktop reset ID --image` changes no other domain's version, also if that desktop has no owner yet.

Two hosts each have a desktop with one ID, for domains with different UUIDs. In the control, the desktop has an owner.
"""

import uuid

from assignment_confuses_equal_desktop_ids import boot_version
from common import MIB, assert_control, assert_property
from libvirt_site import DOMAIN_XML, add_host, create_cluster


def run_check():
    cluster = create_cluster()
    cluster.publish_image("base", b"\x02" * MIB, "--staged")
    other, pilot = add_host(cluster), add_host(cluster)
    other.remove_guest()
    other.run_desktop_command("create", "guest", "--image", "base")
    other.define_domain(other.attach_desktop("guest", DOMAIN_XML.format(uuid=uuid.uuid4())))
    assert_control(boot_version(pilot) == boot_version(other) == 1, "expected the current version=1")
    pilot.run_desktop_command("reset", "guest", "--image", "base@2")
    assert_control(boot_version(other) == 1, "the reset of a desktop with an owner changed the other domain's version")

    pilot.run_desktop_command("delete", "guest")
    pilot.run_desktop_command("create", "guest", "--image", "base")
    pilot.run_desktop_command("reset", "guest", "--image", "base@2", expected_code=None)
    version = boot_version(other)
    summary = f"after the reset of a desktop without an owner, the other domain booted {version=}, expected=1"
    assert_property(version == 1, summary)
    return summary
