"""Daemons that temporarily cannot start a thread keep running, and then complete the reads that needed one."""

import os
import resource
import time

from cluster import Cluster
from common import WORK_DIRECTORY, assert_control, assert_property, run_program
from nbd_client import Client
from readpath_support import count_correct_replies, publish_random_image, read_blocks, send_block_reads
from service_account import SERVICE_ID, use_service_account

BLOCK_COUNT = 32
LIMIT_DURATION_S = 5
READ_TIMEOUT_S = 60


def set_thread_limit(cluster, thread_count):
    for process in cluster.processes.values():
        run_program("setpriv", f"--reuid={SERVICE_ID}", f"--regid={SERVICE_ID}", "--clear-groups",
                    "prlimit", f"--pid={process.pid}", f"--nproc={thread_count}:")


def run_check():
    cluster = Cluster(1)
    use_service_account(cluster)
    for name in ("node0", "agent0", "run0"):
        (WORK_DIRECTORY / name).mkdir()
        os.chown(WORK_DIRECTORY / name, SERVICE_ID, SERVICE_ID)
    for name in ("control", "trigger"):
        publish_random_image(cluster, name, BLOCK_COUNT)
    cluster.start_daemons()
    control_client, client = (Client(cluster.create_desktop(0, name, name)) for name in ("control", "trigger"))
    count = read_blocks(control_client, "control", range(BLOCK_COUNT), READ_TIMEOUT_S)
    assert_control(count == BLOCK_COUNT, f"without a limit, {count} of {BLOCK_COUNT} reads succeeded")
    set_thread_limit(cluster, 1)
    send_block_reads(client, range(BLOCK_COUNT))
    time.sleep(LIMIT_DURATION_S)
    exit_codes = {key: process.returncode for key, process in cluster.processes.items() if process.poll() is not None}
    assert_property(not exit_codes, f"daemons exited at the thread limit: {exit_codes}")
    set_thread_limit(cluster, resource.getrlimit(resource.RLIMIT_NPROC)[0])
    count = count_correct_replies(client.receive_replies(READ_TIMEOUT_S), "trigger")
    assert_property(count == BLOCK_COUNT, f"after the limit was raised, {count} of {BLOCK_COUNT} reads succeeded")
    return "the reads completed after the limit was raised"
