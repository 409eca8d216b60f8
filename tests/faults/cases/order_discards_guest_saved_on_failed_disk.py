"""An order never resets a saved guest's desktop, also if the data disk failed every write during the save.

The disk works again after an agent restart or a host reboot, and the order precedes the resume. The control has no fault.
"""

import contextlib

from common import assert_control, assert_property, run_program
from fault_file_system import FS_WRITE, FaultFileSystem
from libvirt_site import LibvirtHost, create_cluster
from rotated_log_hides_unreported_save import BOOT_ID_PATH, renew_boot_id
from stored_clients import kill_agent

OFFSET, VALUE = 4096, 0xA1


def save_and_restart_agent(host, fault, reboots_host):
    host.run_virsh("start", "guest")
    host.wait_for_run_metadata()
    host.write_from_qemu(OFFSET, VALUE)
    with fault:
        host.run_virsh("managedsave", "guest")
        kill_agent(host.agent)
    if reboots_host:
        renew_boot_id()
        run_program("find", host.agent.run_directory, "-mindepth", "1", "-delete")
    host.agent.start()


def resume_after_order(host, fault, reboots_host):
    save_and_restart_agent(host, fault, reboots_host)
    host.run_desktop_command("reset", "--label", "B12", "--all-hosts")
    has_resumed = host.try_virsh("start", "guest").returncode == 0 and host.read_bytes(OFFSET, 1)[0] == VALUE
    for command in ("destroy", "managedsave-remove"):
        host.try_virsh(command, "guest")
    return has_resumed


def create_host():
    disk = FaultFileSystem("data")
    renew_boot_id()
    cluster = create_cluster()
    [agent] = cluster.register_host(roles=["agent"])
    run_program("mount", "--mkdir", "--bind", disk.get_directory(), agent.data_directory)
    script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    agent.arguments[:0] = ["unshare", "--mount", "sh", "-c", script, BOOT_ID_PATH]
    agent.start()
    host = LibvirtHost(cluster)
    host.set_label("B12")
    # The monitor would repeat the report once the disk works, unless the host reboots.
    host.disable_monitors()
    return host, disk


def run_check():
    host, disk = create_host()
    assert_control(resume_after_order(host, contextlib.nullcontext(), True), "without a fault, the guest did not resume")
    results = [resume_after_order(host, disk.inject_fault(error_mask=FS_WRITE), reboots_host)
               for reboots_host in (False, True)]
    summary = f"has_resumed after an agent restart and after a host reboot: {results}"
    assert_property(all(results), summary)
    return summary
