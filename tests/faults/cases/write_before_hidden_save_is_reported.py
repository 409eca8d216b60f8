"""Saved memory resumes only on the disk that it left, also if the agent's PID namespace hides QEMU.

A tool writes after QEMU has exited, but before the hook reports the save. In the control, it writes after the report.
"""

from common import assert_control, assert_property
from libvirt_site import create_cluster
from lifecycle_site import LifecycleHost
from write_before_save_is_reported import STOP_PATH, resumes_on_changed_disk


def run_check():
    cluster = create_cluster()
    [agent] = cluster.register_host(roles=["agent"])
    agent.arguments[:0] = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
    agent.start()
    host = LifecycleHost(cluster)
    host.write_other_hook("a-slow-hook", f'if [ "$2" = stopped ]; then touch {STOP_PATH}; sleep 5; fi')
    assert_control(not resumes_on_changed_disk(host, is_concurrent=False), "a write after the save was accepted")
    assert_property(not resumes_on_changed_disk(host, is_concurrent=True),
                    "the hidden guest resumed on a disk that a tool had changed after QEMU's exit")
    return "the guest did not resume on a changed disk"
