"""Only a desktop that names a staged version boots it, and `desktop reset ID --image` follows one domain.

Two hosts each have their own domain, with different UUIDs, whose desktops have the same host-local ID.
"""

import uuid

from common import MIB, assert_control, assert_property
from libvirt_site import GUEST_UUID, add_host, create_cluster

CURRENT_VALUE, STAGED_VALUE = 1, 2


def read_booted_value(host):
    host.run_virsh("start", "guest")
    value = host.read_bytes(0, 1)[0]
    host.run_virsh("destroy", "guest")
    return value


def run_check():
    cluster = create_cluster(bytes([CURRENT_VALUE]) * MIB)
    pilot, other = add_host(cluster), add_host(cluster)
    other.run_virsh("undefine", "guest")
    other.define_domain(other.xml.replace(str(GUEST_UUID), str(uuid.uuid4())))
    cluster.publish_image("base", bytes([STAGED_VALUE]) * MIB, "--staged")
    assert_control(read_booted_value(pilot) == read_booted_value(other) == CURRENT_VALUE, "wrong first boot")

    pilot.run_desktop_command("reset", "guest", "--image", "base@2")
    values = read_booted_value(pilot), read_booted_value(other)
    assert_control(values == (STAGED_VALUE, CURRENT_VALUE), f"after a reset without --force: values={values}")
    pilot.run_desktop_command("reset", "guest", "--image", "base")

    pilot.run_desktop_command("reset", "guest", "--image", "base@2", "--force")
    assert_control(read_booted_value(pilot) == STAGED_VALUE, "the pilot did not boot the staged version")
    assert_property(read_booted_value(other) == CURRENT_VALUE,
                    "after 'desktop reset guest --image base@2 --force' on one host, another host's domain with "
                    "another UUID booted the staged version")
    return "the other domain booted the current version"
