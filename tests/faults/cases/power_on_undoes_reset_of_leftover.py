"""A power-on uses the image and label that `desktop reset` has just chosen, also on a desktop of a deleted domain.

In the control, the moved domain has run once on this host before the reset.
"""

import uuid

from common import MIB, assert_control, assert_property
from libvirt_site import DOMAIN_XML, add_host, create_cluster


def run_power_cycle(host):
    for command in ("start", "destroy"):
        host.run_virsh(command, "guest")


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("exam", b"\x02" * MIB)
    source, destination = add_host(cluster), add_host(cluster)
    for has_run, assert_condition in ((True, assert_control), (False, assert_property)):
        destination.remove_guest()
        cluster.create_desktop("guest", "base", agent=destination.agent)
        destination.define_domain(destination.attach_desktop("guest", DOMAIN_XML.format(uuid=uuid.uuid4())))
        run_power_cycle(destination)
        destination.run_virsh("undefine", "guest")
        source.xml = source.attach_desktop("guest", DOMAIN_XML.format(uuid=uuid.uuid4()))
        destination.adopt_domain(source)
        if has_run:
            run_power_cycle(destination)
        reset = destination.run_desktop_command("reset", "guest", "--image", "exam", "--label", "B12")
        run_power_cycle(destination)
        actual = destination.read_bytes(0, 1)[0], destination.get_desktop_info()[0]["label"]
        summary = f"{has_run=}: first byte and label are {actual}, expected (2, 'B12'); stderr={reset.stderr!r}"
        assert_condition(actual == (2, "B12"), summary)
    return summary
