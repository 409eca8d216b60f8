"""Saved memory resumes only on the disk that it left, also if the kernel cannot identify hidden clients.

The agent has its own PID namespace, and a seccomp filter refuses SO_PEERPIDFD, like a kernel before Linux 6.5.
A tool writes after QEMU has exited, but before the hook reports the save. In the control, it writes after the report.
"""

import sys

from common import assert_control, assert_property
from libvirt_site import create_cluster
from lifecycle_site import LifecycleHost
from write_before_save_is_reported import STOP_PATH, resumes_on_changed_disk

# On x86-64, getsockopt (55) with the option SO_PEERPIDFD (77) returns ENOPROTOOPT (92).
LAUNCHER = """
import ctypes, os, struct, sys
LOAD, JUMP_IF_EQUAL, RETURN, PR_SET_SECCOMP, SECCOMP_MODE_FILTER = 0x20, 0x15, 0x06, 22, 2
instructions = [(LOAD, 0, 0, 0), (JUMP_IF_EQUAL, 0, 3, 55), (LOAD, 0, 0, 32), (JUMP_IF_EQUAL, 0, 1, 77),
                (RETURN, 0, 0, 0x50000 | 92), (RETURN, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *entry) for entry in instructions))
program = struct.pack("HP", len(instructions), ctypes.addressof(code))
assert ctypes.CDLL(None).prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program, 0, 0) == 0
os.execvp(sys.argv[1], sys.argv[1:])
"""


def start_anonymous_host():
    cluster = create_cluster()
    [agent] = cluster.register_host(roles=["agent"])
    agent.arguments[:0] = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, "-c", LAUNCHER]
    agent.start()
    return LifecycleHost(cluster)


def run_check():
    host = start_anonymous_host()
    host.write_other_hook("a-slow-hook", f'if [ "$2" = stopped ]; then touch {STOP_PATH}; sleep 5; fi')
    assert_control(not resumes_on_changed_disk(host, is_concurrent=False), "a write after the save was accepted")
    assert_property(not resumes_on_changed_disk(host, is_concurrent=True),
                    "the guest resumed on a disk that a tool had changed after QEMU's exit")
    return "the guest did not resume on a changed disk"
