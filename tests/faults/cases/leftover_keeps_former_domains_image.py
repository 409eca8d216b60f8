"""A moved domain boots its own image, also if the leftover desktop's former domain had just been assigned another one.

The former domain is defined at the time of that command, and is undefined before its next power-on. In the control, it
runs once more before that.
"""

import uuid

from common import MIB, assert_control, assert_property
from libvirt_site import DOMAIN_XML, add_host, create_cluster


def run_power_cycle(host):
    for command in ("start", "destroy"):
        host.run_virsh(command, "guest")
    return host.read_bytes(0, 1)[0], host.get_desktop_info()[0]["label"]


def create_domain(host, image, label):
    host.remove_guest()
    host.run_desktop_command("create", "guest", "--image", image, "--label", label)
    host.xml = host.attach_desktop("guest", DOMAIN_XML.format(uuid=uuid.uuid4()))
    host.define_domain(host.xml)
    run_power_cycle(host)


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("exam", b"\x02" * MIB)
    source, destination = add_host(cluster), add_host(cluster)
    changes = (("base", ("reset", "guest", "--image", "exam")),
               ("exam", ("create", "guest", "--image", "exam", "--label", "B13")))
    for has_run, assert_condition in ((True, assert_control), (False, assert_property)):
        results = []
        for image, command in changes:
            create_domain(source, "base", "C3")
            create_domain(destination, image, "B12")
            destination.run_desktop_command(*command)
            if has_run:
                run_power_cycle(destination)
            destination.run_virsh("undefine", "guest")
            destination.adopt_domain(source)
            results.append(run_power_cycle(destination))
        summary = f"{has_run=}: first bytes and labels are {results}, expected (1, 'C3')"
        assert_condition(results == [(1, "C3")] * 2, summary)
    return summary
