"""`desktop reset ID --image` follows the domain to another host, also if the desktop was created again before it.

In the control, the desktop is the one that `desktop config` has read.
"""

import uuid

from common import MIB, assert_control, assert_property
from leftover_desktop_overrides_image import boot_moved_domain
from libvirt_site import DOMAIN_XML, add_host, create_cluster


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("exam", b"\x02" * MIB)
    source, destination = add_host(cluster), add_host(cluster)
    destination.remove_guest()
    for is_recreated, assert_condition in ((False, assert_control), (True, assert_property)):
        source.remove_guest()
        source.run_desktop_command("create", "guest", "--image", "base")
        source.xml = source.attach_desktop("guest", DOMAIN_XML.format(uuid=uuid.uuid4()))
        source.define_domain(source.xml)
        if is_recreated:
            source.run_desktop_command("delete", "guest")
            source.run_desktop_command("create", "guest", "--image", "base")
        reset = source.run_desktop_command("reset", "guest", "--image", "exam")
        for command in ("start", "destroy"):
            source.run_virsh(command, "guest")
        assert_control(source.read_bytes(0, 1)[0] == 2, "the domain did not boot the assigned image on its host")
        value = boot_moved_domain(source, destination)
        summary = f"{is_recreated=}: the moved domain read {value=}, expected=2; stderr={reset.stderr!r}"
        assert_condition(value == 2, summary)
    return summary
