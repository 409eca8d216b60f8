"""A moved domain never boots the image of an order for a label that it does not have.

The leftover desktop has the label B12 and an unused image from `desktop reset --image`. The control omits that reset.
"""

from common import MIB, assert_control, assert_property
from leftover_keeps_former_domains_image import create_domain, run_power_cycle
from libvirt_site import add_host, create_cluster


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("exam", b"\x02" * MIB)
    cluster.publish_image("other", b"\x03" * MIB)
    source, destination = add_host(cluster), add_host(cluster)
    for has_reset, assert_condition in ((False, assert_control), (True, assert_property)):
        create_domain(source, "base", "C3")
        create_domain(destination, "base", "B12")
        destination.run_virsh("undefine", "guest")
        if has_reset:
            destination.run_desktop_command("reset", "guest", "--image", "exam", variables=destination.libvirt.variables)
        for label, image in (("C3", "base@1"), ("B12", "other")):
            destination.run_desktop_command("reset", "--label", label, "--all-hosts", "--image", image)
        destination.adopt_domain(source)
        results = [run_power_cycle(destination) for _ in range(2)]
        summary = f"{has_reset=}: first bytes and labels are {results}, expected (1, 'C3')"
        assert_condition(results == [(1, "C3")] * 2, summary)
    return summary
