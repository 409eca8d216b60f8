"""The last save resumes after a snapshot, whichever agent gets the report of the new label.

The agent is first of release 0.3.0 (BINARY_0_3), and then down.
"""

import os

from common import assert_control, assert_property, wait_until
from libvirt_site import create_cluster
from lifecycle_site import add_host, summarize_result
from moved_memory_snapshot_resumes import MEMORY_PATH, OFFSET, SAVE_PATH, delay_snapshots, read_label, take_snapshot
from stored_clients import kill_agent
from upgraded_leftover_desktop_overrides_image import restart_agent


def run_check():
    host = add_host(create_cluster())
    delay_snapshots(host)
    host.run_desktop_command("delete", "guest")
    restart_agent(host, os.environ["BINARY_0_3"])
    host.run_desktop_command("create", "guest", "--image", "base")
    host.add_second_desktop("second")
    host.run_virsh("start", "guest")
    host.wait_for_run_metadata()
    for is_old_agent in (True, False):
        if is_old_agent:
            take_snapshot(host)
        else:
            label = read_label(host)
            host.run_virsh("snapshot-create-as", "guest", "--no-metadata", "--memspec", f"file={MEMORY_PATH}.2",
                           "--diskspec", "vdb,snapshot=no")
            kill_agent(host.agent)
            assert_control(wait_until(lambda label=label: read_label(host) != label, 10), "the label did not change")
            host.agent.arguments[0] = os.environ["PRODUCT_BINARY"]
            host.agent.start()
        host.write_from_qemu(OFFSET, 0xA1)
        host.run_virsh("save", "guest", SAVE_PATH)
        result = host.try_virsh("restore", SAVE_PATH)
        assert_property(result.returncode == 0, f"{is_old_agent=}: {summarize_result(result)}")
    return "the last save resumed"
