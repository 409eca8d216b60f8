"""A restart or crash of libvirtd does not affect a running guest, whatever happens to the hook's "reconnect"."""

import signal
from pathlib import Path

from common import assert_control, assert_property, wait_until
from libvirt_site import create_cluster
from lifecycle_site import add_host

OFFSET = 4096


def check_restart(host, qemu_pids, signal_number, value, condition):
    host.restart_libvirtd(signal_number)
    # This command waits for libvirt's reconnection, which ends QEMU if the hook fails.
    result = host.try_virsh("qemu-monitor-command", "guest", "--hmp", "info status")
    assert_property("running" in result.stdout and host.find_pids("qemu-system-x86_64") == qemu_pids,
                    f"the guest stopped after {signal_number.name} with {condition}: {result.stdout}{result.stderr}")
    host.write_from_qemu(OFFSET, value)


def run_check():
    host = add_host(create_cluster())
    host.define_domain(host.make_command_line_xml())  # write_from_qemu needs this form's device alias.
    host.start_and_write()
    host.wait_for_run_metadata()
    qemu_pids = host.find_pids("qemu-system-x86_64")
    assert_control(len(qemu_pids) == 1, f"expected one QEMU process, but {qemu_pids=}")
    wrapper_path = Path(host.libvirt.variables["HOME"]) / "bootcache"
    scripts = {"a working hook": wrapper_path.read_text(), "a failing hook": "#!/bin/sh\nexit 2\n",
               "a killed hook": "#!/bin/sh\nkill -KILL $$\n"}
    value = 1
    for condition, script in scripts.items():
        wrapper_path.write_text(script)
        for signal_number in (signal.SIGTERM, signal.SIGKILL):
            value += 1
            check_restart(host, qemu_pids, signal_number, value, condition)
    assert_property(host.has_write(), "the guest's first write is gone")
    assert_property(wait_until(lambda: len(host.find_pids("bootcache")) == 1, 30), "expected one monitor process")
    return f"the guest ran through {value - 1} restarts"
