"""Agents that pause and resume together do not read the array while their owner is alive.

The node has --memory 32MiB, and its disk tier holds every block. The control has the same pauses with --memory 1GiB.
"""

import signal
import threading
import time
from functools import partial

from common import BLOCK_SIZE, MIB, assert_control, assert_property
from history_cluster import RecordedCluster, RereadSummary, read_blocks, run_concurrently

AGENT_COUNT = 24
AGENT_OPTIONS = ("--memory", "32MiB", "--disk", "0")
IMAGE_SIZE = 192 * MIB
READ_LENGTH = 8 * MIB
QUEUE_DEPTH = 2
PAUSE_DURATION_S = 0.3


def run_scenario(name, node_memory):
    """Return (has_no_rereads, description)."""
    with RecordedCluster(name, 1, AGENT_COUNT, 15000, ["--memory", node_memory], AGENT_OPTIONS) as cluster:
        cluster.publish_image(IMAGE_SIZE)
        cluster.start_daemons()
        cluster.run_command("image", "warm", check=False)
        block_indexes = range(0, IMAGE_SIZE // BLOCK_SIZE, READ_LENGTH // BLOCK_SIZE)
        clients = [cluster.boot_desktop(host) for host in range(AGENT_COUNT)]
        finished_event = threading.Event()

        def read_image():
            try:
                run_concurrently(
                    partial(read_blocks, client, block_indexes, QUEUE_DEPTH, length=READ_LENGTH) for client in clients
                )
            finally:
                finished_event.set()

        def pause_agents():
            while not finished_event.wait(0.1):
                for signal_number, delay_s in ((signal.SIGSTOP, PAUSE_DURATION_S), (signal.SIGCONT, 0)):
                    for host in range(AGENT_COUNT):
                        cluster.processes["agent", host].send_signal(signal_number)
                    time.sleep(delay_s)

        run_concurrently([read_image, pause_agents])
        summary = RereadSummary(cluster.load_array_reads())
        disconnect_count = cluster.count_log_lines("node", "slow_client_disconnected")
        return summary.reread_count == 0, f"{node_memory=}: {disconnect_count} logged disconnects, {summary}"


def run_check():
    assert_control(*run_scenario("control", "1GiB"))
    for attempt in range(3):
        has_no_rereads, description = run_scenario(f"trigger{attempt}", "32MiB")
        assert_property(has_no_rereads, description)
    return description
