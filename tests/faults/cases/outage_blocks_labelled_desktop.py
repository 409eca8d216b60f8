"""During an array outage, a used desktop still opens and serves its own writes, also if it has a label.

No order has ever been given. A tool opens the desktop after an agent restart. A new QEMU without libvirt, which is
not a boot, opens it without any restart.
"""

import signal
import subprocess

from cluster import Cluster, get_socket_path
from common import MIB, assert_control, assert_property, run_program, wait_until
from fault_file_system import FS_ALL
from frontend_guest import create_guest_desktop

OPEN_TIMEOUT_S = 20


def run_tool(desktop, operation):
    uri = f"nbd+unix:///?socket={get_socket_path(0, desktop)}"
    command = ["timeout", OPEN_TIMEOUT_S, "qemu-io", "-f", "raw", "-c", f"{operation} -P 7 0 64k", uri]
    return run_program(*command, check=False).returncode == 0


def run_qemu(arguments):
    command = ["timeout", "--foreground", "--signal=KILL", str(OPEN_TIMEOUT_S), "qemu-system-x86_64", "-nodefaults",
               "-display", "none", "-S", "-monitor", "stdio", *arguments]
    return subprocess.run(command, input=b"quit\n", capture_output=True).returncode == 0


def run_check():
    cluster = Cluster(1, has_fuse_array=True)
    cluster.publish_image(MIB)
    cluster.start_daemons()
    arguments = {desktop: create_guest_desktop(cluster, desktop, "nbd") for desktop in ("control", "labelled")}
    cluster.run_desktop_command(0, "reset", "labelled", "--label", "B12")
    for desktop in arguments:
        assert_control(run_tool(desktop, "write") and run_qemu(arguments[desktop]), "no open without a fault")
    with cluster.array.inject_fault(hang_mask=FS_ALL):
        assert_control(run_qemu(arguments["control"]), "QEMU did not open the desktop without a label")
        results = {"qemu": run_qemu(arguments["labelled"])}
        cluster.restart_daemon("agent", 0, signal.SIGTERM)
        wait_until(lambda: cluster.run_desktop_command(0, "list", check=False).returncode == 0, 30)
        assert_control(run_tool("control", "read"), "the tool did not open the desktop without a label")
        results["tool"] = run_tool("labelled", "read")
    assert_property(all(results.values()), f"opened within timeout_s={OPEN_TIMEOUT_S}: {results}")
    return "both clients opened the labelled desktop"
