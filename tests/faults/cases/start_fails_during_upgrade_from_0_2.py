"""A power-on succeeds if an agent of release 0.2.0 is replaced between the hook's calls and QEMU's open.

In the control, the current agent restarts at that point.
"""

import os
import signal

from cluster import BINARY, Cluster
from common import MIB, SECTOR_SIZE, assert_control, assert_property
from nbd_client import Client
from upgrade_hook import Domain, install_hook
from upgrade_libvirt import select_program


def start_across_restart(cluster, name):
    """Return the error message, which is empty after a success."""
    domain = Domain(cluster, name)
    for operation in ("prepare", "start"):
        result = domain.call_hook(operation)
        assert_control(result.returncode == 0, f"hook {operation} failed: {result.stderr}")
    select_program(BINARY)
    cluster.binaries.clear()
    cluster.restart_daemon("agent", 0, signal.SIGTERM)
    cluster.wait_until_ready()
    try:
        client = Client(domain.socket_path)
        error_number = client.write_bytes(0, bytes(SECTOR_SIZE))
        result = domain.call_hook("started")
        client.close()
    except OSError as error:
        return str(error)
    return f"{error_number=} {result.stderr}" if error_number or result.returncode else ""


def run_check():
    install_hook()
    cluster = Cluster(1)
    cluster.publish_image(MIB)
    cluster.binaries["agent", 0] = os.environ["BINARY_0_2"]
    select_program(os.environ["BINARY_0_2"])
    cluster.start_daemons()
    upgrade_error = start_across_restart(cluster, "upgrade")
    control_error = start_across_restart(cluster, "control")
    assert_control(not control_error, f"the start failed without an upgrade: {control_error}")
    assert_property(not upgrade_error, f"the start failed: {upgrade_error}")
    return "the guest started"
