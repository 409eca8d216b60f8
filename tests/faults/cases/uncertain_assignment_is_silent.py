"""`desktop reset ID --image` warns if it cannot read libvirt's files, or if an agent of release 0.3.0 ignores its order.

In the control, it can read those files, and every agent is current.
"""

import os

from common import MIB, assert_control, assert_property
from libvirt_site import add_host, create_cluster
from unprivileged_reset_reaches_next_domain import reset_without_privileges
from upgraded_leftover_desktop_overrides_image import restart_agent


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("exam", b"\x02" * MIB)
    source, destination = add_host(cluster), add_host(cluster)
    destination.remove_guest()
    stderr = reset_without_privileges(source, "exam", can_read_definitions=True).stderr
    assert_control(stderr == "", f"with readable files: {stderr=}")
    stderr = reset_without_privileges(source, "base", can_read_definitions=False).stderr
    assert_property("cannot read libvirt's" in stderr, f"with unreadable files: {stderr=}")

    source.remove_guest()
    source.run_desktop_command("create", "guest", "--image", "base")
    stderr = source.run_desktop_command("reset", "guest", "--image", "exam").stderr
    assert_control(stderr == "", f"with current agents: {stderr=}")
    restart_agent(destination, os.environ["BINARY_0_3"])
    stderr = source.run_desktop_command("reset", "guest", "--image", "base").stderr
    assert_property("has release 0.3.0" in stderr, f"with an old agent: {stderr=}")
    return "the command printed both warnings"
