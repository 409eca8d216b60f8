"""The last save resumes after two snapshots, also if the hook is newer than the agent (BINARY_0_3).

The control has one snapshot.
"""

import os

from common import assert_control, assert_property
from libvirt_site import create_cluster
from lifecycle_site import add_host, summarize_result
from moved_memory_snapshot_resumes import OFFSET, delay_snapshots, take_snapshot
from upgraded_leftover_desktop_overrides_image import restart_agent


def start_guest_on_old_agent(host):
    host.try_virsh("destroy", "guest")
    host.run_desktop_command("delete", "guest", "second", "--force")
    restart_agent(host, os.environ["BINARY_0_3"])
    for desktop_id in ("guest", "second"):
        host.cluster.create_desktop(desktop_id, "base", agent=host.agent)
    host.start_clean_guest("second")
    host.write_from_qemu(OFFSET, 0xA1)


def run_check():
    host = add_host(create_cluster())
    host.add_second_desktop("second")
    delay_snapshots(host)
    for snapshot_count, assert_condition in ((1, assert_control), (2, assert_property)):
        start_guest_on_old_agent(host)
        for _ in range(snapshot_count):
            take_snapshot(host)
        host.run_virsh("managedsave", "guest")
        result = host.try_virsh("start", "guest")
        assert_condition(result.returncode == 0, f"{snapshot_count=}: {summarize_result(result)}")
    return "the last save resumed"
