"""A new session never gets the previous user's writes after an order, also if the host could not be told of it.

The host's mount hangs, and its daemons are paused while the order is given through another mount. They then observe
the same as in `outage_blocks_labelled_desktop`. In the control, there is no order.
"""

import signal
import threading

from cluster import Cluster
from common import MIB, assert_control, assert_property
from export_commands import VirtualMachine
from fault_file_system import FS_ALL

# Longer than the timeout of an open in `outage_blocks_labelled_desktop`.
OUTAGE_DURATION_S = 22


def has_previous_write(path):
    machine = VirtualMachine(path)
    assert_control(machine.has_started, "the next session did not start")
    has_write = machine.has_pattern(1)
    machine.kill_process()
    return has_write


def run_check():
    cluster = Cluster(1, has_fuse_array=True)
    cluster.publish_image(MIB)
    cluster.start_daemons()
    path = cluster.create_desktop(0, "guest")
    cluster.run_desktop_command(0, "reset", "guest", "--label", "B12")
    machine = VirtualMachine(path)
    assert_control(machine.write_pattern(1), "the first session's write failed")
    machine.kill_process()
    assert_control(has_previous_write(path), "the write was discarded without an order")
    cluster.array.set_fault(hang_mask=FS_ALL)
    for process in cluster.processes.values():
        process.send_signal(signal.SIGSTOP)
    cluster.run_desktop_command(0, "reset", "--label", "B12", "--all-hosts", check=False)
    for process in cluster.processes.values():
        process.send_signal(signal.SIGCONT)
    timer = threading.Timer(OUTAGE_DURATION_S, cluster.array.clear_fault)
    timer.start()
    has_write = has_previous_write(path)
    timer.cancel()
    cluster.array.clear_fault()
    assert_property(not has_write, "the session after the order has the previous user's write")
    return "the session after the order got a clean disk"
