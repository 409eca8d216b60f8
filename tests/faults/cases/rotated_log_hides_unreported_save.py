"""A guest that was saved without the hook keeps its disk through a host reboot and a rotation of its log."""

import uuid

from common import WORK_DIRECTORY, assert_control, assert_property
from libvirt_site import LibvirtHost, create_cluster

LOG_PATH = WORK_DIRECTORY / "libvirt0/cache/libvirt/qemu/log/guest.log"
BOOT_ID_PATH = WORK_DIRECTORY / "boot_id"


def renew_boot_id():
    BOOT_ID_PATH.write_text(f"{uuid.uuid4()}\n")


def create_host(host_class=LibvirtHost):
    """The agent reads the kernel's boot ID from BOOT_ID_PATH, through a mount in its own namespace."""
    renew_boot_id()
    cluster = create_cluster()
    [agent] = cluster.register_host(roles=["agent"])
    script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    agent.arguments[:0] = ["unshare", "--mount", "sh", "-c", script, BOOT_ID_PATH]
    agent.start()
    return host_class(cluster)


def is_write_kept(host, change_log):
    """Save without the hook, call change_log(), reboot the host, and try a power-on."""
    host.start_and_write()
    host.wait_for_run_metadata()
    host.hook_path.chmod(0o644)
    host.run_virsh("save", "guest", WORK_DIRECTORY / "guest.save")
    host.hook_path.chmod(0o755)
    change_log()
    host.agent.stop()
    renew_boot_id()
    host.agent.start()
    host.try_virsh("start", "guest")
    has_write = host.has_write()
    host.try_virsh("destroy", "guest")
    host.run_desktop_command("reset", "guest", "--force")
    return has_write


def run_check():
    host = create_host()
    assert_control(is_write_kept(host, LOG_PATH.touch), "a power-on discarded the write although the log had the save")
    for suffix in (".log.0", ".log.1"):  # The newest backups of virtlogd and logrotate.
        assert_property(is_write_kept(host, lambda: LOG_PATH.rename(LOG_PATH.with_suffix(suffix))),
                        f"after a rotation to {suffix=}, a power-on discarded the saved guest's write")
    return "the saved guest's write was kept"
