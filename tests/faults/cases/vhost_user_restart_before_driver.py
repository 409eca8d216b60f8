"""A vhost-user guest that is never paused keeps its disk, also if the agent stops cleanly before its driver loads.

Every boot has such an interval between the firmware's driver and the kernel's. The case extends it by unloading
virtio_blk. The agent has systemd's descriptor store, which a restart keeps and a stop closes.
"""

import signal
import time

from cluster import Cluster
from common import MIB, assert_control, assert_property
from frontend_guest import Guest, accept_qemu_refusal, create_guest_desktop
from resume_during_service_restart import start_agent_with_stored_sockets
from upgrade_descriptor_store import DescriptorStore

READ_TIMEOUT_S = 20
SCENARIOS = {
    "control": ("unload", "load", "stop", "close", "start", "stop", "start"),
    "stop_and_start": ("unload", "stop", "close", "load", "start"),
    "restart": ("unload", "stop", "load", "start"),
    "later_restart": ("unload", "stop", "start", "load", "stop", "start"),
}


def run_steps(cluster, store, command, name):
    guest = Guest(name, create_guest_desktop(cluster, name, "vhost-user"))
    assert_control(guest.wait_for_boot(), f"the guest did not boot: {guest.read_log()}")
    for step in SCENARIOS[name]:
        if step == "unload":
            guest.run_shell_command("rmmod virtio_blk")
        elif step == "load":
            guest.run_shell_command("insmod /modules/*virtio_blk.ko", 2)
        elif step == "stop":
            cluster.stop_daemon("agent", 0, signal.SIGTERM)
        elif step == "close":
            store.close_descriptors()
        else:
            start_agent_with_stored_sockets(cluster, store, command)
            cluster.wait_until_ready()
            time.sleep(2.5)  # QEMU reconnects once a second.
    can_read = guest.verify_image_read(1, READ_TIMEOUT_S)
    guest.kill_process()
    return can_read


@accept_qemu_refusal
def run_check():
    cluster = Cluster(1)
    store = DescriptorStore()
    cluster.environments["agent", 0] = store.environment
    cluster.publish_image(8 * MIB)
    cluster.start_daemons()
    command = cluster.processes["agent", 0].args
    results = {name: run_steps(cluster, store, command, name) for name in SCENARIOS}
    assert_control(results["control"], "no reconnection with a loaded driver")
    assert_property(all(results.values()), f"read within timeout_s={READ_TIMEOUT_S}: {results}")
    return "every guest read its disk"
