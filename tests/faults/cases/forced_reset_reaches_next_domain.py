"""A moved domain boots its own image, also if the former domain of the leftover desktop got another one with --force.

The former domain is defined and saved at the time of that reset, so the reset needs --force. In the control, it is
powered off, and the reset omits --force.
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
        if options:
            for command in ("start", "managedsave", "managedsave-remove"):
                destination.run_virsh(command, "guest")
        destination.run_desktop_command("reset", "guest", "--image", "exam", *options,
                                        variables=destination.libvirt.variables)
        destination.run_virsh("undefine", "guest")
        destination.adopt_domain(source)
        results = [run_power_cycle(destination) for _ in range(2)]
        summary = f"{options=}: first bytes and labels are {results}, expected (1, 'C3')"
        assert_condition(results == [(1, "C3")] * 2, summary)
    return summary
