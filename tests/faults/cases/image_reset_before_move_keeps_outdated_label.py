"""A domain's label follows it back to a former host, also if `desktop reset ID --image` precedes its definition there.

In the control, the reset follows the definition.
"""

from common import MIB, assert_control, assert_property
from image_reset_keeps_outdated_label import boot_version, move_domain
from libvirt_site import add_host, create_cluster


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    first, second = add_host(cluster), add_host(cluster)
    second.remove_guest()
    first.set_label("A")
    boot_version(first)
    for label, is_defined, assert_condition in (("B", True, assert_control), ("C", False, assert_property)):
        move_domain(first, second)
        boot_version(second)
        second.run_desktop_command("reset", "guest", "--label", label)
        second.define_domain(second.attach_desktop("guest", second.xml))
        if is_defined:
            move_domain(second, first)
        first.run_desktop_command("reset", "guest", "--image", "base")
        if not is_defined:
            move_domain(second, first)
        boot_version(first)
        actual = first.get_desktop_info()[0]["label"]
        summary = f"{is_defined=}: the label is {actual!r}, expected {label!r}"
        assert_condition(actual == label, summary)
    return summary
