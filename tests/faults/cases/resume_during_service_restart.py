"""A paused vhost-user guest that is resumed during `systemctl restart` of its agent has its disk afterwards.

The case passes the stored sockets to the new agent, as systemd does. The restart takes 3 s.
"""

import os
import signal
import subprocess
import sys
import time

from cluster import Cluster
from common import MIB, WORK_DIRECTORY, assert_control, assert_property
from frontend_guest import Guest, accept_qemu_refusal, create_guest_desktop
from upgrade_descriptor_store import DescriptorStore

READ_TIMEOUT_S = 15
# Implements sd_listen_fds(3). The arguments are the descriptors, separated by spaces, and the command.
LAUNCHER = """
import fcntl, os, sys
descriptors = [int(text) for text in sys.argv[1].split()]
copies = [fcntl.fcntl(descriptor, fcntl.F_DUPFD_CLOEXEC, 500) for descriptor in descriptors]
for descriptor in descriptors:
    os.close(descriptor)
for index, descriptor in enumerate(copies):
    os.dup2(descriptor, 3 + index)
os.environ.update(LISTEN_PID=str(os.getpid()), LISTEN_FDS=str(len(copies)))
os.execvp(sys.argv[2], sys.argv[2:])
"""


def start_agent_with_stored_sockets(cluster, store, command):
    descriptors = [descriptor for _, descriptor in store.entries]
    environment = {**os.environ, **store.environment, "LISTEN_FDNAMES": ":".join(name for name, _ in store.entries)}
    with (WORK_DIRECTORY / "agent0.log").open("ab") as log:
        cluster.processes["agent", 0] = subprocess.Popen(
            [sys.executable, "-c", LAUNCHER, " ".join(map(str, descriptors)), *command],
            pass_fds=descriptors, env=environment, stdout=log, stderr=log)


@accept_qemu_refusal
def run_check():
    cluster = Cluster(1)
    store = DescriptorStore()
    cluster.environments["agent", 0] = store.environment
    cluster.publish_image(16 * MIB)
    cluster.start_daemons()
    guests = [Guest(name, create_guest_desktop(cluster, name, "vhost-user")) for name in ("early", "late")]
    for guest in guests:
        assert_control(guest.wait_for_boot(), f"a guest did not boot: {guest.read_log()}")
        assert_control(guest.run_monitor_command("stop"), "QMP command=stop timed out")
    early_guest, late_guest = guests

    command = cluster.processes["agent", 0].args
    cluster.stop_daemon("agent", 0, signal.SIGTERM)
    time.sleep(2)
    early_guest.run_monitor_command("cont", timeout_s=1)
    start_agent_with_stored_sockets(cluster, store, command)
    cluster.wait_until_ready()
    time.sleep(3)
    assert_control(late_guest.run_monitor_command("cont"), "QMP command=cont timed out")
    assert_control(late_guest.verify_image_read(1), "the guest that resumed after the restart cannot read")
    assert_property(early_guest.verify_image_read(1, READ_TIMEOUT_S),
                    f"the guest that resumed during the restart got no reply in timeout_s={READ_TIMEOUT_S}: "
                    f"qemu_log={early_guest.read_log()[-120:]!r}")
    return "both guests read their disks"
