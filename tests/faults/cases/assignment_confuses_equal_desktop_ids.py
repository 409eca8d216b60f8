"""`desktop reset ID --image` follows one domain's UUID, and changes no other domain's version.

The trigger is that two hosts each have a desktop with one ID, for domains with different UUIDs. A refusal of the second
desktop, or of the reset, also keeps the promise.
"""

import uuid

from common import MIB, assert_control, assert_property
from libvirt_site import DOMAIN_XML, add_host, create_cluster


def boot_version(host):
    """Return the version that a power-on boots, or None if it is refused."""
    if host.try_virsh("start", "guest").returncode != 0:
        return None
    version = host.read_bytes(0, 1)[0]
    host.run_virsh("destroy", "guest")
    return version


def run_check():
    cluster = create_cluster()
    for version in (2, 3):
        cluster.publish_image("base", bytes([version]) * MIB, "--staged")
    spare = add_host(cluster)
    spare.remove_guest()
    other = add_host(cluster)
    other.remove_guest()
    pilot = add_host(cluster)
    if other.run_desktop_command("create", "guest", "--image", "base", expected_code=None).returncode != 0:
        return "a second desktop with the same ID was refused"
    other.define_domain(other.attach_desktop("guest", DOMAIN_XML.format(uuid=uuid.uuid4())))
    assert_control(boot_version(pilot) == boot_version(other) == 1, "expected the current version=1")
    pilot.run_desktop_command("reset", "guest", "--image", "base@2")
    assert_control(boot_version(other) == 1, "a reset without --force changed the other domain's version")

    pilot.run_desktop_command("reset", "guest", "--image", "base@3", "--force", expected_code=None)
    other_version = boot_version(other)

    boot_version(pilot)
    pilot.run_desktop_command("reset", "guest", "--image", "base@2")
    spare.adopt_domain(pilot)
    assert_control(boot_version(spare) == 2, "the assignment did not follow the pilot's domain")
    spare.run_desktop_command("delete", "guest")
    other.run_desktop_command("reset", "guest", "--image", "base", expected_code=None)
    moved_version = boot_version(spare)
    summary = (f"after the pilot's forced reset to the staged base@3, the other domain booted version={other_version} "
               f"(expected 1); after the other domain's reset, the moved pilot booted version={moved_version} "
               "(expected 2)")
    assert_property((other_version, moved_version) == (1, 2), summary)
    return summary
