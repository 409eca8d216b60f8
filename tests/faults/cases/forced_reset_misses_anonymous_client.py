"""After `desktop reset --force`, a hidden client never sees the new disk, also if the kernel cannot identify it.

The agent has its own PID namespace. A seccomp filter refuses SO_PEERPIDFD, except in the control.
"""

import shlex
import sys

from anonymous_tool_changes_saved_disk import LAUNCHER
from cluster import BINARY
from common import WORK_DIRECTORY, assert_control, assert_property
from forced_reset_misses_hidden_client import reconnect_after_reset
from overlay_desktops import restart_agent, start_cluster


def restart_in_pid_namespace(cluster, *launcher):
    wrapper_path = WORK_DIRECTORY / "agent_in_pid_namespace"
    command = shlex.join(["unshare", "--pid", "--kill-child", "--mount-proc", *launcher, str(BINARY)])
    wrapper_path.write_text(f'#!/bin/sh\nexec {command} "$@"\n')
    wrapper_path.chmod(0o755)
    cluster.binaries["agent", 0] = wrapper_path
    restart_agent(cluster)


def run_check():
    cluster = start_cluster()
    restart_in_pid_namespace(cluster)
    result = reconnect_after_reset(cluster, "hidden")
    assert_control(result == (0, "refusal"), f"with SO_PEERPIDFD, the client has (exit_code, outcome)={result}")
    restart_in_pid_namespace(cluster, sys.executable, "-c", LAUNCHER)
    exit_code, outcome = reconnect_after_reset(cluster, "anonymous")
    summary = f"after a forced reset with {exit_code=}, the anonymous client gets {outcome}"
    assert_property(outcome != "image bytes", summary)
    return summary
