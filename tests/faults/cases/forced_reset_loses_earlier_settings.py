"""`desktop reset --force` without options keeps the image and label that were chosen for the desktop's own domain.

The desktop is from release 0.3.0 (BINARY_0_3), and `desktop config` has run again since its last power-on. The control
omits --force.
"""

from common import MIB, assert_control, assert_property
from libvirt_site import add_host, create_cluster
from own_domain_loses_new_settings import create_upgraded_domain, run_power_cycle


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("exam", b"\x02" * MIB)
    host = add_host(cluster)
    for options, assert_condition in (((), assert_control), (("--force",), assert_property)):
        create_upgraded_domain(host)
        for command in (("reset", "guest", "--image", "exam"), ("create", "guest", "--image", "exam", "--label", "B13"),
                        ("reset", "guest", *options)):
            host.run_desktop_command(*command, variables=host.libvirt.variables)
        result = run_power_cycle(host)
        summary = f"{options=}: first byte and label are {result}, expected (2, 'B13')"
        assert_condition(result == (2, "B13"), summary)
    return summary
