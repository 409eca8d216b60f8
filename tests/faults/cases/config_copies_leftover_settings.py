"""A moved domain keeps its image and label, also if `desktop config` precedes its first power-on on a host with a leftover.

In the control, `desktop config` follows that power-on.
"""

from common import MIB, assert_control, assert_property
from leftover_keeps_former_domains_image import create_domain, run_power_cycle
from libvirt_site import add_host, create_cluster


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("exam", b"\x02" * MIB)
    source, destination = add_host(cluster), add_host(cluster)
    for has_run, assert_condition in ((True, assert_control), (False, assert_property)):
        create_domain(source, "base", "C3")
        create_domain(destination, "exam", "B12")
        destination.run_virsh("undefine", "guest")
        destination.adopt_domain(source)
        if has_run:
            run_power_cycle(destination)
        xml = destination.run_virsh("dumpxml", "--inactive", "guest")
        destination.define_domain(destination.attach_desktop("guest", xml))
        result = run_power_cycle(destination)
        summary = f"{has_run=}: first byte and label are {result}, expected (1, 'C3')"
        assert_condition(result == (1, "C3"), summary)
    return summary
