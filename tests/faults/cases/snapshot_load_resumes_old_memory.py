"""QMP `snapshot-load` does not resume old memory on a newer disk, also if its device list omits the desktop.

QEMU has the arguments of `desktop config --format qemu`. In the control, it has no desktop. The control's snapshot is
also loaded, because a guest can get one from an earlier QEMU.
"""

import json
import subprocess

from common import WORK_DIRECTORY, assert_control, assert_property, run_program, wait_until
from libvirt_site import create_cluster

STATE_PATH = WORK_DIRECTORY / "state.qcow2"


def run_snapshot_job(run_qmp_command, command, tag):
    """Return the job's error, or None."""
    run_qmp_command(command, {"job-id": "job", "tag": tag, "vmstate": "state", "devices": ["state"]})
    assert_control(wait_until(lambda: run_qmp_command("query-jobs", {})[0]["status"] == "concluded", 60), f"{command} hangs")
    error = run_qmp_command("query-jobs", {})[0].get("error")
    run_qmp_command("job-dismiss", {"id": "job"})
    return error


def save_and_load(disk_arguments, saved_tag, loaded_tags):
    """Return the error of each load."""
    arguments = ["qemu-system-x86_64", "-nodefaults", "-display", "none", "-m", "32", "-qmp", "stdio", "-blockdev",
                 f"driver=qcow2,node-name=state,file.driver=file,file.filename={STATE_PATH}", *disk_arguments]
    with subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as qemu:
        def run_qmp_command(command, command_arguments):
            print(json.dumps({"execute": command, "arguments": command_arguments}), file=qemu.stdin, flush=True)
            return next(reply for reply in map(json.loads, qemu.stdout) if reply.keys() & {"return", "error"})["return"]

        try:
            run_qmp_command("qmp_capabilities", {})
            run_snapshot_job(run_qmp_command, "snapshot-save", saved_tag)
            return [run_snapshot_job(run_qmp_command, "snapshot-load", tag) for tag in loaded_tags]
        finally:
            qemu.terminate()


def run_check():
    cluster = create_cluster()
    cluster.start_hosts(1, roles=["agent"])
    cluster.create_desktop("guest", "base")
    run_program("qemu-img", "create", "-f", "qcow2", STATE_PATH, "1M")
    errors = save_and_load(["-blockdev", "driver=null-co,node-name=disk", "-device", "virtio-blk-pci,drive=disk"], "old", ["old"])
    assert_control(errors == [None], f"without a desktop, {errors=}")
    arguments = cluster.run_json_command("desktop", "config", "guest", "--format", "qemu")["arguments"]
    errors = save_and_load(arguments, "new", ["new", "old"])
    assert_property(all(errors), f"a load succeeded: {errors=}")
    return f"{errors=}"
