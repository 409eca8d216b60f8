"""Executes its arguments, and kills them at any system call that the packaged units refuse.

It models SystemCallFilter and RestrictRealtime, as systemd's seccomp-util.c implements them.
"""

import ctypes
import os
import subprocess
import sys
from pathlib import Path

SANDBOX_PATH = Path(__file__).parents[2] / "packaging/systemd/sandbox.conf"
ACTION_KILL_PROCESS = ctypes.c_uint32(0x80000000)
ACTION_ALLOW = ctypes.c_uint32(0x7FFF0000)
COMPARE_EQUAL = 4
NON_REAL_TIME_POLICIES = (os.SCHED_OTHER, os.SCHED_BATCH, os.SCHED_IDLE)


class ArgumentComparison(ctypes.Structure):
    _fields_ = [("index", ctypes.c_uint), ("operator", ctypes.c_int),
                ("operands", ctypes.c_uint64 * 2)]


def expand_system_calls(name):
    if not name.startswith("@"):
        return {name}
    listing = subprocess.check_output(["systemd-analyze", "syscall-filter", name], text=True)
    lines = map(str.strip, listing.splitlines()[1:])
    members = [line for line in lines if line and not line.startswith("#")]
    return set().union(*map(expand_system_calls, members))


def install_filter():
    lines = SANDBOX_PATH.read_text().splitlines()
    settings = dict(line.split("=", 1) for line in lines if not line.startswith("#"))
    library = ctypes.CDLL("libseccomp.so.2")
    library.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(library.seccomp_init(ACTION_KILL_PROCESS))
    for name in expand_system_calls(settings["SystemCallFilter"]):
        number = library.seccomp_syscall_resolve_name(name.encode())
        if name == "sched_setscheduler" and settings["RestrictRealtime"] == "yes":
            for policy in NON_REAL_TIME_POLICIES:
                comparison = ctypes.byref(ArgumentComparison(1, COMPARE_EQUAL, (policy, 0)))
                assert library.seccomp_rule_add_array(context, ACTION_ALLOW, number, 1,
                                                      comparison) == 0
        elif number >= 0:
            assert library.seccomp_rule_add_array(context, ACTION_ALLOW, number, 0, None) == 0
    assert library.seccomp_load(context) == 0


if __name__ == "__main__":
    install_filter()
    os.execv(sys.argv[1], sys.argv[1:])
