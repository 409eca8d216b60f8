"""The image of `desktop reset ID --image` follows the domain to any host, and a new label does not change it.

The domain returns to a host that still has its desktop. The trigger is that the desktop gets a new label there before
its power-on, followed by `desktop config` and `desktop delete` on the other host, as docs/operations.md instructs.
"""

from common import MIB, assert_control, assert_property
from libvirt_site import add_host, create_cluster


def boot_version(host):
    """Return the version that a power-on boots, or None if it is refused."""
    if host.try_virsh("start", "guest").returncode != 0:
        return None
    version = host.read_bytes(0, 1)[0]
    host.run_virsh("destroy", "guest")
    return version


def run_check():
    cluster = create_cluster()
    for version in (2, 3):
        cluster.publish_image("base", bytes([version]) * MIB)
    first, second = add_host(cluster), add_host(cluster)
    assert_control(boot_version(second) == boot_version(first) == 3, "expected the current version=3")
    first.run_desktop_command("reset", "guest", "--image", "base@1")
    second.run_desktop_command("reset", "guest")
    assert_control(boot_version(second) == 1, "without a new label, expected the assigned version=1")

    first.run_desktop_command("reset", "guest", "--image", "base@2")
    first.remove_guest()
    second.agent.restart()  # The agent then has the order, without a wait for its next poll.
    second.run_desktop_command("reset", "guest", "--label", "B12")
    second.define_domain(second.attach_desktop("guest", second.xml))
    version = boot_version(second)
    summary = f"after a new label, expected the assigned version=2, booted version={version}"
    assert_property(version == 2, summary)
    return summary
