"""A domain's label follows it back to a former host, also if `desktop reset ID --image` precedes the power-on there."""

from common import MIB, assert_control, assert_property
from libvirt_site import add_host, create_cluster


def boot_version(host):
    host.run_virsh("start", "guest")
    version = host.read_bytes(0, 1)[0]
    host.run_virsh("destroy", "guest")
    return version


def move_domain(source, destination):
    source.xml = source.run_virsh("dumpxml", "--inactive", "guest")
    destination.adopt_domain(source)
    destination.xml = destination.run_virsh("dumpxml", "--inactive", "guest")
    source.run_virsh("undefine", "guest")


def run_round(cluster, first, second, label, resets_image):
    """Return the version that the domain boots after an order for base@1 to its new `label`."""
    move_domain(first, second)
    boot_version(second)
    second.run_desktop_command("reset", "guest", "--label", label, "--image", "base")
    second.define_domain(second.attach_desktop("guest", second.xml))
    move_domain(second, first)
    if resets_image:
        first.run_desktop_command("reset", "guest", "--image", "base")
    boot_version(first)
    cluster.run_command("desktop", "reset", "--label", label, "--all-hosts", "--image", "base@1")
    return boot_version(first), first.get_desktop_info()[0]["label"]


def run_check():
    cluster = create_cluster()
    cluster.publish_image("base", b"\x02" * MIB)
    first, second = add_host(cluster), add_host(cluster)
    second.remove_guest()
    first.set_label("A")
    boot_version(first)
    control = run_round(cluster, first, second, "B", resets_image=False)
    assert_control(control == (1, "B"), f"without the reset: {control}")
    actual = run_round(cluster, first, second, "C", resets_image=True)
    summary = f"(version, label): expected=(1, 'C') {actual=}"
    assert_property(actual == (1, "C"), summary)
    return summary
