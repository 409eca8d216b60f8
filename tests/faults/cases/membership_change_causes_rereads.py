"""`host drain` and `host resume` in a cold storm cause no second array read. Every node is alive."""

import random
import time
from functools import partial

from common import BLOCK_SIZE, MIB, assert_control, assert_property
from history_cluster import RecordedCluster, RereadSummary, read_blocks, run_concurrently

NODE_COUNT = 3
AGENT_COUNT = 6
READS_PER_SECOND = 100 * NODE_COUNT
IMAGE_SIZE = 256 * MIB
QUEUE_DEPTH = 64


def run_scenario(name, subcommands):
    with RecordedCluster(name, NODE_COUNT, AGENT_COUNT, READS_PER_SECOND) as cluster:
        cluster.publish_image(IMAGE_SIZE)
        cluster.start_daemons()
        block_indexes = list(range(IMAGE_SIZE // BLOCK_SIZE))
        random.Random(1).shuffle(block_indexes)

        def change_membership():
            for index, subcommand in enumerate(subcommands):
                time.sleep(3)
                cluster.run_command("host", subcommand, "host0")
                # A boot reads the catalog, so its agent sees the change before the other agents do.
                cluster.boot_desktop(0, f"late{index}").close()

        clients = [cluster.boot_desktop(host) for host in range(AGENT_COUNT)]
        readers = [partial(read_blocks, client, block_indexes, QUEUE_DEPTH) for client in clients]
        run_concurrently([change_membership, *readers])
        return RereadSummary(cluster.load_array_reads())


def run_check():
    control = run_scenario("control", ())
    assert_control(control.reread_count == 0, f"without a membership change: {control}")
    summary = run_scenario("trigger", ("drain", "resume"))
    assert_property(summary.reread_count == 0, f"after `host drain` and `host resume`: {summary}")
    return str(summary)
