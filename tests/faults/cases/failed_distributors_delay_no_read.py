"""A desktop's read never waits for another agent, and that agent's failure causes no second array read.

Eight agents share one node, and therefore send planned blocks to each other. Five of them boot a cold image with a stored
profile. One of the others is paused before the boots, one is paused during them, and one is killed during them.
"""

import re
import signal
import time
import urllib.request
from functools import partial

from common import BLOCK_SIZE, MIB, WORK_DIRECTORY, assert_control, assert_property
from history_cluster import RecordedCluster, RereadSummary, list_data_blocks, read_blocks, run_concurrently

AGENT_COUNT = 8
BOOTING_HOSTS = range(5)
IMAGE_SIZE = 64 * MIB
METRICS_PORT_BASE = 14000
# A read that waited for the failure detection would take at least 0.7 s.
MAX_READ_DURATION_S = 0.5


def count_group_blocks(host):
    with urllib.request.urlopen(f"http://127.0.0.1:{METRICS_PORT_BASE + host}/metrics") as response:
        return float(re.search(r"^bootcache_cluster_group_blocks_total (\S+)", response.read().decode(), re.M)[1])


def inject_faults(cluster):
    time.sleep(0.1)
    cluster.processes["agent", 6].send_signal(signal.SIGSTOP)
    cluster.stop_daemon("agent", 7)
    return []


def run_check():
    blocks = list_data_blocks(0, IMAGE_SIZE // BLOCK_SIZE)
    trace = WORK_DIRECTORY / "trace.csv"
    trace.write_text("issue_us,complete_us,op,offset,length\n" + "".join(
        f"{row},{row + 1},read,{index * BLOCK_SIZE},{BLOCK_SIZE}\n" for row, index in enumerate(blocks)
    ))
    with RecordedCluster("cluster", 1, AGENT_COUNT, node_options=["--no-preload"]) as cluster:
        cluster.publish_image(IMAGE_SIZE)
        cluster.run_command("image", "profile", "image", "--trace", trace)
        cluster.start_daemon("node", 0)
        for host in range(AGENT_COUNT):
            cluster.options["agent"] = ["--no-preload", f"--metrics-listen=127.0.0.1:{METRICS_PORT_BASE + host}"]
            cluster.start_daemon("agent", host)
        cluster.wait_until_ready()
        cluster.processes["agent", 5].send_signal(signal.SIGSTOP)
        clients = [cluster.boot_desktop(host) for host in BOOTING_HOSTS]
        boots = [partial(read_blocks, client, blocks, think_time_s=0.003, length=BLOCK_SIZE) for client in clients]
        max_latency_s = max(sum(run_concurrently([*boots, partial(inject_faults, cluster)]), []))
        group_block_count = sum(map(count_group_blocks, BOOTING_HOSTS))
        rereads = RereadSummary(cluster.load_array_reads())
    description = f"{max_latency_s=:.3f}; {group_block_count=:.0f}; {rereads}"
    assert_control(group_block_count > len(blocks) / 2, f"the agents sent few blocks to each other: {description}")
    assert_property(max_latency_s < MAX_READ_DURATION_S and rereads.reread_count == 0, description)
    return description
