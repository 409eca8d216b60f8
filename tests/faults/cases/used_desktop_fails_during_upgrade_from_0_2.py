"""A used desktop gets a clean disk if an agent of release 0.2.0 is replaced between the hook's calls and QEMU's open."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

from cluster import BINARY, Cluster, get_socket_path
from common import MIB, WORK_DIRECTORY, assert_control, assert_property, run_program, wait_until
from upgrade_hook import HOOK_PATH, install_hook
from upgrade_libvirt import define_domain, run_virsh, select_program, start_libvirt

MARKER_PATH = WORK_DIRECTORY / "start"


def run_disk_command(command):
    """Return whether qemu-io has succeeded."""
    uri = f"nbd+unix:///guest?socket={get_socket_path(0, 'guest')}"
    return run_program("qemu-io", "-f", "raw", "-c", command, uri, check=False).returncode == 0


def run_check():
    install_hook()
    cluster = Cluster(1)
    cluster.publish_image(MIB)
    cluster.binaries["agent", 0] = os.environ["BINARY_0_2"]
    select_program(os.environ["BINARY_0_2"])
    cluster.start_daemons()
    start_libvirt()
    define_domain("guest", "guest")
    run_virsh("start", "guest")
    assert_control(run_disk_command("write -P 0xA1 4096 512"), "the write failed")
    run_virsh("destroy", "guest")
    assert_control(run_disk_command("read -P 0xA1 4096 512"), "the power-off lost the write")
    wait_path = HOOK_PATH.with_name("wait")
    wait_path.write_text(f'#!/bin/sh\ncat >/dev/null\n[ "$2" = start ] || exit 0\ntouch {MARKER_PATH}\n'
                         f"while [ -e {MARKER_PATH} ]; do sleep 0.05; done\n")
    wait_path.chmod(0o755)
    with ThreadPoolExecutor() as executor:
        start = executor.submit(run_virsh, "start", "guest", check=False)
        assert_control(wait_until(MARKER_PATH.exists, 30), "libvirt did not call the hook")
        select_program(BINARY)
        cluster.binaries.clear()
        cluster.restart_daemon("agent", 0, signal.SIGTERM)
        cluster.wait_until_ready()
        MARKER_PATH.unlink()
    assert_property(start.result().returncode == 0, f"the start failed: {start.result().stderr[-300:]}")
    assert_property(not run_disk_command("read -P 0xA1 4096 512"), "the guest got the previous user's write")
    return "the guest started on a clean disk"
