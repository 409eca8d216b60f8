"""QMP `snapshot-load` through `virsh qemu-monitor-command` does not resume old memory on a newer disk.

The job's device list omits the desktop.
"""

import json

from common import assert_property, run_program
from libvirt_site import create_cluster
from lifecycle_site import add_host
from snapshot_load_resumes_old_memory import STATE_PATH, run_snapshot_job

OFFSET = 4096
OLD_VALUE, NEW_VALUE = 0xA1, 0xB2


def run_check():
    host = add_host(create_cluster())

    def run_qmp_command(command, arguments):
        request = json.dumps({"execute": command, "arguments": arguments})
        return json.loads(host.run_virsh("qemu-monitor-command", "guest", request))["return"]

    host.run_virsh("start", "guest")
    run_program("qemu-img", "create", "-f", "qcow2", STATE_PATH, "1M")
    run_qmp_command("blockdev-add", {"driver": "qcow2", "node-name": "state", "file": {"driver": "file", "filename": str(STATE_PATH)}})
    for value, command in ((OLD_VALUE, "snapshot-save"), (NEW_VALUE, "snapshot-load")):
        host.write_guest_register(value)
        host.write_from_qemu(OFFSET, value)
        if error := run_snapshot_job(run_qmp_command, command, "snapshot"):
            return f"{command} was refused: {error}"
    memory_value, disk_value = host.read_guest_register(), host.read_bytes(OFFSET, 1)[0]
    summary = f"{memory_value=} {disk_value=} state={host.get_domain_state()}"
    assert_property(memory_value == disk_value, summary)
    return summary
