"""A saved guest's disk is read-only, also if the guest started under release 0.3.0 (BINARY_0_3).

libvirtd and the upgraded agent are killed before the save is reported. The control's guest starts after the upgrade.
"""

import os

from common import WORK_DIRECTORY, assert_control, assert_property, run_program, wait_until
from libvirt_site import create_cluster
from lifecycle_site import add_host
from moved_memory_snapshot_resumes import OFFSET, SAVE_PATH
from upgraded_leftover_desktop_overrides_image import restart_agent


def start_guest_on_old_agent(host):
    host.try_virsh("destroy", "guest")
    host.run_desktop_command("delete", "guest", "second", "--force")
    restart_agent(host, os.environ["BINARY_0_3"])
    for desktop_id in ("guest", "second"):
        host.cluster.create_desktop(desktop_id, "base", agent=host.agent)
    host.start_clean_guest("second")
    host.write_from_qemu(OFFSET, 0xA1)


def resume_after_tool_write(host):
    marker_path = WORK_DIRECTORY / "stopped"
    hook_path = host.write_other_hook("a-early", f'[ "$2" != stopped ] || {{ touch {marker_path}; sleep 30; }}')
    host.spawn_virsh("save", "guest", SAVE_PATH)
    assert_control(wait_until(marker_path.exists, 20), "the save did not stop the guest")
    host.crash_and_restart()
    for path in (hook_path, marker_path):
        path.unlink()
    run_program("qemu-io", "-f", "raw", "-c", f"write -P 0xB2 {OFFSET} 512", host.uri, check=False)
    host.run_virsh("restore", SAVE_PATH)
    return host.read_bytes(OFFSET, 1)[0]


def run_check():
    host = add_host(create_cluster())
    host.add_second_desktop("second")
    host.start_clean_guest("second")
    host.write_from_qemu(OFFSET, 0xA1)
    assert_control(resume_after_tool_write(host) == 0xA1, "without an upgrade, the disk changed")
    start_guest_on_old_agent(host)
    restart_agent(host, os.environ["PRODUCT_BINARY"])
    value = resume_after_tool_write(host)
    assert_property(value == 0xA1, f"the resumed guest read {value=:#x}, expected 0xa1")
    return "the saved disk did not change"
