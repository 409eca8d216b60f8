"""A QEMU without libvirt whose boot waits for the catalog still starts if systemd restarts the agent meanwhile."""

import signal
import subprocess
import time

from cluster import Cluster
from common import MIB, assert_control, assert_property
from fault_file_system import FS_ALL
from frontend_guest import create_guest_desktop
from upgrade_descriptor_store import DescriptorStore


def boot_during_outage(cluster, desktop, restarts_agent):
    """Return QEMU's exit code and standard error."""
    command = ["qemu-system-x86_64", "-nodefaults", "-display", "none", "-S", "-monitor", "stdio",
               *create_guest_desktop(cluster, desktop, "nbd")]
    with cluster.array.inject_fault(hang_mask=FS_ALL):
        qemu = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        time.sleep(3)
        assert_control(qemu.poll() is None, "QEMU did not wait for the catalog")
        if restarts_agent:
            cluster.restart_daemon("agent", 0, signal.SIGTERM)
    stderr = qemu.communicate(b"quit\n", timeout=60)[1]
    return qemu.returncode, stderr


def run_check():
    cluster = Cluster(1, has_fuse_array=True)
    cluster.publish_image(MIB)
    cluster.environments["agent", 0] = DescriptorStore().environment
    cluster.start_daemons()
    exit_code, stderr = boot_during_outage(cluster, "control", restarts_agent=False)
    assert_control(exit_code == 0, f"QEMU failed without a restart: {stderr}")
    exit_code, stderr = boot_during_outage(cluster, "guest", restarts_agent=True)
    assert_property(exit_code == 0, f"QEMU exited with exit_code={exit_code}: {stderr}")
    return "QEMU opened its disk after the restart"
