"""Outages of the whole array with short recoveries between them cause no failover and no second read.

Every array operation returns EIO, as on a soft NFS mount or a flapping path. Every daemon stays alive. In the control,
one uninterrupted outage lasts as long. Only successful reads of whole blocks are counted.
"""

import errno
import time
from functools import partial

from common import MIB, assert_control, assert_property
from history_cluster import (
    NO_PREFETCH_OPTIONS, RecordedCluster, RereadSummary, list_data_blocks, read_blocks, run_concurrently,
)

HOST_COUNT = 6
BLOCK_INDEXES = list_data_blocks(1, 200)
OUTAGE_DURATIONS_S = [4, 4, 4]
RECOVERY_DURATION_S = 0.3


def run_scenario(name, has_recovery):
    """Return (has_no_rereads, description)."""
    options = {"node_options": ["--no-preload"], "agent_options": NO_PREFETCH_OPTIONS}
    with RecordedCluster(name, HOST_COUNT, HOST_COUNT, **options) as cluster:
        cluster.publish_image(16 * MIB)
        cluster.start_daemons()
        boots = []
        for host in range(HOST_COUNT):
            for index in range(4):
                client = cluster.boot_desktop(host, f"desktop{index}")
                read_blocks(client, [0])
                boots.append(partial(read_blocks, client, BLOCK_INDEXES[index::4], 16))

        def end_outages():
            for duration_s in OUTAGE_DURATIONS_S:
                cluster.array.set_fields(error_number=errno.EIO)
                time.sleep(duration_s)
                cluster.array.set_fields(error_number=0 if has_recovery else errno.EIO)
                time.sleep(RECOVERY_DURATION_S)
            cluster.array.set_fields(error_number=0)

        cluster.array.set_fields(error_number=errno.EIO)
        run_concurrently([*boots, end_outages])
        time.sleep(2)
        summary = RereadSummary(cluster.load_array_reads())
        failure_count = cluster.count_log_lines("agent", "peer_failed")
        return summary.reread_count == 0, f"{failure_count} peer_failed events, {summary}"


def run_check():
    is_control_valid, control_description = run_scenario("control", False)
    assert_control(is_control_valid, control_description)
    has_no_rereads, description = run_scenario("trigger", True)
    assert_property(has_no_rereads, f"{description}; control: {control_description}")
    return description
