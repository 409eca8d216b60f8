"""`desktop reset ID --image` warns if it cannot read libvirt's files.

In the control, it can read those files.
"""

from common import MIB, assert_control, assert_property
from libvirt_site import add_host, create_cluster
from unprivileged_reset_reaches_next_domain import reset_without_privileges


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("exam", b"\x02" * MIB)
    source, destination = add_host(cluster), add_host(cluster)
    destination.remove_guest()
    stderr = reset_without_privileges(source, "exam", can_read_definitions=True).stderr
    assert_control(stderr == "", f"with readable files: {stderr=}")
    stderr = reset_without_privileges(source, "base", can_read_definitions=False).stderr
    assert_property("cannot read libvirt's" in stderr, f"with unreadable files: {stderr=}")
    return "the command printed the warning"
