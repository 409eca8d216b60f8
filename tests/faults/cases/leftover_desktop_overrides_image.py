"""A moved domain boots the image in its XML, also if a deleted domain has left a desktop with its ID."""

import uuid

from common import MIB, assert_control, assert_property
from libvirt_site import DOMAIN_XML, add_host, create_cluster


def boot_moved_domain(source, destination):
    """Return the first byte of the disk, or None if the start was refused."""
    destination.adopt_domain(source)
    is_started = destination.try_virsh("start", "guest").returncode == 0
    value = destination.read_bytes(0, 1)[0] if is_started else None
    destination.try_virsh("destroy", "guest")
    destination.remove_guest()
    return value


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("other", b"\x02" * MIB)
    source, destination = add_host(cluster), add_host(cluster)
    destination.remove_guest()
    assert_control(boot_moved_domain(source, destination) == 1, "without a leftover, the domain did not boot its image")
    cluster.create_desktop("guest", "other", agent=destination.agent)
    destination.define_domain(destination.attach_desktop("guest", DOMAIN_XML.format(uuid=uuid.uuid4())))
    for command in ("start", "destroy", "undefine"):
        destination.run_virsh(command, "guest")
    assert_property(boot_moved_domain(source, destination) != 2, "the moved domain booted the deleted domain's image")
    return "the moved domain did not boot the deleted domain's image"
