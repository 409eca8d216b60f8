"""A vhost-user guest keeps its disk through `systemctl restart` of its agent while it is paused or has no driver.

The case passes the stored descriptors to each new agent, as systemd does. Afterwards, the guest must also survive a
restart and a crash of the agent while its device runs.
"""

import signal

from cluster import Cluster
from common import MIB, assert_control, assert_property, wait_until
from frontend_guest import Guest, accept_qemu_refusal, create_guest_desktop
from resume_during_service_restart import start_agent_with_stored_sockets
from upgrade_descriptor_store import DescriptorStore

READ_TIMEOUT_S = 30


@accept_qemu_refusal
def run_check():
    cluster = Cluster(1)
    store = DescriptorStore()
    cluster.environments["agent", 0] = store.environment
    cluster.publish_image(8 * MIB)
    cluster.start_daemons()
    command = cluster.processes["agent", 0].args
    guest = Guest("guest", create_guest_desktop(cluster, "guest", "vhost-user"))
    assert_control(guest.wait_for_boot(), f"the guest did not boot: {guest.read_log()}")

    def restart_agent(signal_number=signal.SIGTERM, is_device_stopped=False):
        cluster.stop_daemon("agent", 0, signal_number)
        if is_device_stopped:
            # The store receives the agent's last notification in another thread.
            wait_until(lambda: store.entries, 10)
        start_agent_with_stored_sockets(cluster, store, command)
        cluster.wait_until_ready()
        assert_control(wait_until(lambda: not store.entries, 30), "the agent left a descriptor in the store")

    def assert_readable(step):
        assert_property(guest.verify_image_read(1, READ_TIMEOUT_S), f"no read completed after {step}")

    guest.run_shell_command("rmmod virtio_blk")
    restart_agent(is_device_stopped=True)
    restart_agent(is_device_stopped=True)
    guest.run_shell_command("insmod /modules/*virtio_blk.ko")
    assert_readable("two restarts without a driver")
    restart_agent()
    assert_readable("the next restart")
    guest.run_monitor_command("stop")
    restart_agent(is_device_stopped=True)
    guest.run_monitor_command("cont")
    assert_readable("a restart during a pause")
    restart_agent(signal.SIGKILL)
    assert_readable("the next crash")
    return "the guest read its disk after every restart"
