"""A moved domain keeps its image and label, also if the former domain got new ones after `desktop reset --force`.

The former domain is defined during both resets. The control omits --force.
"""

from common import MIB, assert_control, assert_property
from leftover_keeps_former_domains_image import create_domain, run_power_cycle
from libvirt_site import add_host, create_cluster


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("exam", b"\x02" * MIB)
    source, destination = add_host(cluster), add_host(cluster)
    for options, assert_condition in (((), assert_control), (("--force",), assert_property)):
        create_domain(source, "base", "C3")
        create_domain(destination, "base", "B12")
        for arguments in (options, ("--image", "exam", "--label", "B13")):
            destination.run_desktop_command("reset", "guest", *arguments, variables=destination.libvirt.variables)
        destination.run_virsh("undefine", "guest")
        destination.adopt_domain(source)
        result = run_power_cycle(destination)
        summary = f"{options=}: first byte and label are {result}, expected (1, 'C3')"
        assert_condition(result == (1, "C3"), summary)
    return summary
