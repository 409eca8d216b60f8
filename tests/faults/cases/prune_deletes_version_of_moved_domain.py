"""A version that `desktop reset ID --image` assigned follows the domain to any host, also across a prune.

The domain moves offline, and its former desktop is deleted as `diagnose` advises. The trigger is an `image prune`
before the domain's first power-on at its new host.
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
    cluster.publish_image("base", b"\x02" * MIB)
    first, second = add_host(cluster), add_host(cluster)
    second.remove_guest()
    assert_control(boot_version(first) == 2, "expected the current version=2")
    first.run_desktop_command("reset", "guest", "--image", "base@1")
    cluster.run_command("image", "prune", "base", "--keep", 1)
    second.adopt_domain(first)
    first.remove_guest()
    assert_control(boot_version(second) == 1, "after a prune and then a move, expected the assigned version=1")

    first.define_domain(first.xml)
    second.remove_guest()
    prune = cluster.run_command("image", "prune", "base", "--keep", 1)
    version = boot_version(first)
    summary = f"the prune printed {prune.stdout + prune.stderr!r}; expected version=1, booted version={version}"
    assert_property(version == 1, summary)
    return summary
