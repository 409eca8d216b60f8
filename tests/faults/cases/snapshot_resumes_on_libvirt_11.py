"""Saved memory resumes only on the disk that it left, so a snapshot's memory file is refused after a write.

The trigger is an agent restart between the guest's last write and its `virsh save`, with libvirt 11 (Debian 13).
"""

import time

from common import WORK_DIRECTORY, assert_control, assert_property
from libvirt_site import add_host, create_cluster

OFFSET = 4096
REGISTER_PORT = 0x8B  # The page register of DMA channel 5, which the firmware does not use.


def write_disk_and_register(host, value):
    host.write_from_qemu(OFFSET, value)
    host.run_virsh("qemu-monitor-command", "guest", "--hmp", f"o /b {REGISTER_PORT} {value}")


def run_scenario(host, restarts_agent, *restore_options):
    """Return None if the restore is refused, or else the values in the guest's state and on its disk."""
    snapshot_path, save_path = WORK_DIRECTORY / "snapshot", WORK_DIRECTORY / "save"
    snapshot_path.unlink(missing_ok=True)
    host.try_virsh("destroy", "guest")
    host.run_desktop_command("reset", "guest", "--force")
    host.run_virsh("start", "guest")
    host.wait_for_run_metadata()
    write_disk_and_register(host, 0xA1)
    host.run_virsh("snapshot-create-as", "guest", "first", "--no-metadata", "--memspec", f"file={snapshot_path}")
    time.sleep(1)
    write_disk_and_register(host, 0xB2)
    if restarts_agent:
        host.agent.restart()
    host.run_virsh("save", "guest", save_path)
    if host.try_virsh("restore", snapshot_path, *restore_options).returncode != 0:
        host.run_virsh("restore", save_path, *restore_options)
        return None
    register = host.run_virsh("qemu-monitor-command", "guest", "--hmp", f"i /b {REGISTER_PORT}").split()[-1]
    return f"register={register} disk={host.read_bytes(OFFSET, 1)[0]:#x}"


def run_check():
    host = add_host(create_cluster())
    host.define_domain(host.make_command_line_xml())  # write_from_qemu needs this form's device alias.
    assert_control(run_scenario(host, False) is None, "the snapshot resumed without an agent restart")
    values = run_scenario(host, True)
    assert_property(values is None, f"the snapshot's memory resumed on a newer disk: {values}")
    return "the restore was refused"
