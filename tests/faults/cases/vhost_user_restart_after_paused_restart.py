"""A running vhost-user guest reconnects after an agent restart, also if it was paused during an earlier one.

Every stop is clean, and the guest is resumed only after the agent is ready again.
"""

import signal
import time

from cluster import Cluster
from common import MIB, assert_control, assert_property
from frontend_guest import Guest, accept_qemu_refusal, create_guest_desktop

RECONNECT_TIMEOUT_S = 15


def restart_agent(cluster):
    cluster.restart_daemon("agent", 0, signal.SIGTERM)
    cluster.wait_until_ready()
    time.sleep(2)  # QEMU reconnects once a second.


@accept_qemu_refusal
def run_check():
    cluster = Cluster(1)
    cluster.start_daemons()
    cluster.publish_image(8 * MIB)
    guest = Guest("guest", create_guest_desktop(cluster, "guest", "vhost-user"))
    assert_control(guest.wait_for_boot(), "the guest did not boot")
    for _ in range(2):
        restart_agent(cluster)
        assert_control(guest.verify_image_read(1, RECONNECT_TIMEOUT_S), "no reconnection without a pause")
    guest.run_monitor_command("stop")
    restart_agent(cluster)
    guest.run_monitor_command("cont")
    assert_property(guest.verify_image_read(2, RECONNECT_TIMEOUT_S), "no read completed after the resume")
    restart_agent(cluster)
    assert_property(guest.verify_image_read(3, RECONNECT_TIMEOUT_S),
                    f"the resumed guest had its disk, but no read completed {RECONNECT_TIMEOUT_S} s after a restart")
    return "the guest reconnected after both restarts"
