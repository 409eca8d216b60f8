"""`diagnose --all-hosts` and `image warm --check` exit 0 only if every host can read its boot set.

The trigger is that reads of an agent's data disk hang, while writes complete. The controls are a healthy disk, and
reads that fail with EIO.
"""

from cluster import Cluster
from common import BLOCK_SIZE, assert_control, assert_property
from fault_file_system import FS_READ
from nbd_client import Client
from warm_counts_damaged_boot_set import publish_profiled_image

BOOT_TIMEOUT_S = 20


def run_checks(cluster):
    commands = (("diagnose", "--all-hosts", "--min-free-space", "1MiB"), ("image", "warm", "--check"))
    return [cluster.run_command(*command, check=False).returncode for command in commands]


def can_boot(socket_path):
    try:
        return bool(Client(socket_path, timeout_s=BOOT_TIMEOUT_S).read_bytes(0, BLOCK_SIZE))
    except TimeoutError:
        return False


def run_check():
    cluster = Cluster(2, agent_memory_mib=8)
    disk = cluster.mount_agent_disk(0)
    publish_profiled_image(cluster)
    cluster.start_daemons()
    socket_path = cluster.create_desktop(0, "desktop")
    cluster.run_command("image", "warm")
    assert_control(run_checks(cluster) == [0, 0], "a check failed with a healthy disk")

    disk.set_fault(error_mask=FS_READ)
    assert_control(run_checks(cluster) == [1, 1], "a check passed although reads fail")
    disk.clear_fault()
    cluster.restart_daemon("agent", 0)
    cluster.wait_until_ready()
    cluster.run_command("image", "warm")
    assert_control(run_checks(cluster) == [0, 0], "a check failed after the disk had recovered")

    disk.set_fault(hang_mask=FS_READ)
    exit_codes = run_checks(cluster) + run_checks(cluster)
    summary = f"while reads hang, two rounds of both checks had {exit_codes=}; can_boot={can_boot(socket_path)}"
    disk.clear_fault()
    assert_property(0 not in exit_codes, summary)
    return summary
