"""A resumed guest can still write after libvirt has refused a second restore of its image.

The agent's PID namespace hides the guest, which is idle and has not reconnected since an agent restart.
"""

import contextlib

from common import ControlFailure, assert_control, assert_property
from libvirt_site import create_cluster
from lifecycle_site import LifecycleHost
from restart_forgets_unreported_hidden_save import GUEST_VALUE, OFFSET, SAVE_PATH, restart_hidden_agent


def run_check():
    cluster = create_cluster()
    [agent] = cluster.register_host(roles=["agent"])
    agent.arguments[:0] = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
    agent.start()
    host = LifecycleHost(cluster)
    host.start_clean_guest()
    host.write_from_qemu(OFFSET, GUEST_VALUE)
    host.run_virsh("save", "guest", SAVE_PATH)
    host.run_virsh("restore", SAVE_PATH, "--paused")
    restart_hidden_agent(agent)
    assert_control(host.try_virsh("restore", SAVE_PATH).returncode != 0, "libvirt restored a running domain")
    host.run_virsh("resume", "guest")
    with contextlib.suppress(ControlFailure):
        host.write_from_qemu(OFFSET, GUEST_VALUE + 1)
    assert_property(host.read_bytes(OFFSET, 1)[0] == GUEST_VALUE + 1, "the resumed guest cannot write")
    return "the resumed guest can write"
