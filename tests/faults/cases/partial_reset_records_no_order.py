"""Once `desktop reset ID --image` has changed a desktop's image, that image follows its domain to any host.

The trigger is that the command names a second desktop, which is in use. The error names only that second desktop.
"""

from common import MIB, assert_control, assert_property
from libvirt_site import add_host, connect_nbd, create_cluster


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
    second.remove_guest()
    second.adopt_domain(first)
    other_uri = cluster.create_desktop("other", "base", agent=first.agent)
    assert_control(boot_version(first) == 3, "expected the current version=3")
    first.run_desktop_command("reset", "guest", "other", "--image", "base@1")
    assert_control(boot_version(first) == boot_version(second) == 1, "with both desktops unused, expected version=1")

    with connect_nbd(other_uri):
        result = first.run_desktop_command("reset", "guest", "other", "--image", "base@2", expected_code=1)
    first.run_desktop_command("reset", "other", "--image", "base@2")
    versions = boot_version(first), boot_version(second)
    summary = f"the reset to base@2 printed {result.stderr!r}; the two hosts then booted versions={versions}"
    assert_property(versions[0] == versions[1], summary)
    return summary
