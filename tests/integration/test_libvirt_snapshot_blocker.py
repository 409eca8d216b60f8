"""QEMU refuses QMP's snapshot-save, and libvirt's own saves of memory succeed."""

import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path

import pytest
from processes import wait_until

pytestmark = pytest.mark.release_only


def run_qmp_command(host, command, arguments):
    request = json.dumps({"execute": command, "arguments": arguments})
    reply = host.libvirt.run_virsh("qemu-monitor-command", "guest", request).stdout
    return json.loads(reply)["return"]


def has_blocker(host):
    capabilities = run_qmp_command(host, "query-migrate-capabilities", {})
    nodes = run_qmp_command(host, "query-named-block-nodes", {})
    return ({"capability": "dirty-bitmaps", "state": True} in capabilities
            and any(node.get("dirty-bitmaps") for node in nodes))


def assert_snapshot_is_refused(host, state_path):
    wait_until(lambda: has_blocker(host), "the snapshot blocker")
    run_qmp_command(host, "blockdev-add", {"driver": "qcow2", "node-name": "state",
                                           "file": {"driver": "file", "filename": str(state_path)}})
    run_qmp_command(host, "snapshot-save",
                    {"job-id": "job", "tag": "tag", "vmstate": "state", "devices": ["state"]})
    wait_until(lambda: run_qmp_command(host, "query-jobs", {})[0]["status"] == "concluded")
    assert "error" in run_qmp_command(host, "query-jobs", {})[0]
    run_qmp_command(host, "job-dismiss", {"id": "job"})
    run_qmp_command(host, "blockdev-del", {"node-name": "state"})
    assert run_qmp_command(host, "query-status", {})["running"]


def test_snapshot_is_refused_after_a_start_a_resume_and_a_dump(host, tmp_path):
    state_path, dump_path = tmp_path / "state.qcow2", tmp_path / "dump"
    subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", state_path, "1M"], check=True)
    host.run_virsh("start", "guest")
    assert_snapshot_is_refused(host, state_path)

    host.run_virsh("managedsave", "guest")
    host.run_virsh("start", "guest")
    assert_snapshot_is_refused(host, state_path)

    # A small guest's dump could end between two polls of the hook's monitor, so its reader is slow.
    os.mkfifo(dump_path)
    reader_script = 'exec <"$0"; sleep 2; cat >/dev/null'
    with subprocess.Popen(["timeout", "60", "sh", "-c", reader_script, dump_path]):
        host.run_virsh("dump", "guest", str(dump_path))
    assert_snapshot_is_refused(host, state_path)


def find_monitor_pid(host):
    home = os.fsencode(host.libvirt.variables["HOME"] + "/")
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            command = path.read_bytes()
            if b"monitor-lifecycle" in command and home in command and b"\0-c\0" not in command:
                return int(path.parent.name)


def test_snapshot_is_refused_after_a_job_that_the_monitor_has_missed(host, tmp_path):
    state_path = tmp_path / "state.qcow2"
    subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", state_path, "1M"], check=True)
    host.run_virsh("start", "guest")
    assert_snapshot_is_refused(host, state_path)
    pid = find_monitor_pid(host)

    os.kill(pid, signal.SIGSTOP)
    try:
        host.run_virsh("dump", "guest", str(tmp_path / "dump"))
        assert not has_blocker(host)
    finally:
        os.kill(pid, signal.SIGCONT)

    assert_snapshot_is_refused(host, state_path)
