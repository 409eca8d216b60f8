"""An interrupted `image rollback` and its repetition go back one version in total.

One host is silent, so the command waits, and gets SIGINT after 1.5 s.
In the control, it is killed at its catalog write.
"""

import signal
import subprocess
import time

from cluster import REPOSITORY
from common import assert_control, assert_property
from repository_operations import build_command, create_cluster, describe_result, publish_content, run_desktop
from repository_syscall_faults import run_with_fault


def kill_at_write(cluster, image):
    arguments = ["image", "rollback", image]
    return run_with_fault(arguments, "pwrite64,pwritev,pwritev2", "signal=KILL", path=REPOSITORY / "catalog")


def interrupt_announcement(cluster, image):
    cluster.processes["agent", 1].send_signal(signal.SIGSTOP)
    command = ["stdbuf", "-oL", *build_command("image", "rollback", image)]  # Line buffering, as on a terminal.
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
                               preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
    time.sleep(1.5)
    process.send_signal(signal.SIGINT)
    output = process.communicate()
    cluster.processes["agent", 1].send_signal(signal.SIGCONT)
    return subprocess.CompletedProcess(command, process.returncode, *output)


def run_check():
    cluster = create_cluster(2)
    cluster.start_daemons()
    for image, interrupt_rollback, assert_condition in (("early", kill_at_write, assert_control),
                                                        ("late", interrupt_announcement, assert_property)):
        for content_id in (1, 2, 3):
            publish_content(cluster, content_id, image=image)
        first = interrupt_rollback(cluster, image)
        assert_control(first.returncode != 0, f"the rollback was not interrupted: {describe_result(first)}")
        second = cluster.run_command("image", "rollback", image, check=False)
        content_id = run_desktop(cluster.create_desktop(0, image, image))[0]
        summary = f"first: {describe_result(first)}; second: {describe_result(second)}; {content_id=}, expected=2"
        assert_condition(content_id == 2, summary)
    return summary
