"""A read waits for failing nodes for at most 6 s in total.

The block's owner is paused. Its successor has the block on its disk but not in memory, and both its disk and its path
to the array hang. The third node and the agent can read the array in about 1 ms. The control has only the paused owner.
"""

import signal
import time

from common import BLOCK_SIZE, MIB, assert_control, assert_property
from fault_file_system import FS_READ, FaultFileSystem
from history_cluster import (
    NO_PREFETCH_OPTIONS, RecordedCluster, compute_fingerprint, get_array_slot, list_data_blocks, rank_hosts,
    read_blocks,
)

NODE_COUNT = 3
IMAGE_SIZE = 16 * MIB
OWNER = 0
SUCCESSOR = 1
# 6 s, plus a margin for the array read and for scheduling.
MAX_READ_DURATION_S = 6.3


def run_scenario(name, has_successor_fault):
    """Return the duration of the read in seconds."""
    with RecordedCluster(name, NODE_COUNT, 2, 15000, ["--no-preload"], NO_PREFETCH_OPTIONS) as cluster:
        disk = FaultFileSystem(f"{name}-disk")
        cluster.data_directories["node", SUCCESSOR] = disk.get_directory() / "data"
        cluster.publish_image(IMAGE_SIZE)
        cluster.start_daemons()
        block_indexes = list_data_blocks(0, IMAGE_SIZE // BLOCK_SIZE)
        block_index = next(
            index for index in block_indexes[100:]
            if rank_hosts(compute_fingerprint(index), range(NODE_COUNT))[:2] == [OWNER, SUCCESSOR]
        )
        client = cluster.boot_desktop(0)
        other_client = cluster.boot_desktop(1)
        read_blocks(client, block_indexes[:50])
        cluster.processes["node", OWNER].send_signal(signal.SIGSTOP)
        read_blocks(other_client, [block_index])
        cluster.stop_daemon("node", SUCCESSOR, signal.SIGTERM)
        cluster.start_daemon("node", SUCCESSOR)
        time.sleep(1)
        if has_successor_fault:
            disk.set_fault(hang_mask=FS_READ)
            cluster.array.set_fields(get_array_slot("node", SUCCESSOR), is_hung=1)
        (duration_s,) = read_blocks(client, [block_index])
        disk.clear_fault()
        cluster.array.set_fields(get_array_slot("node", SUCCESSOR), is_hung=0)
        return duration_s


def run_check():
    control_duration_s = run_scenario("control", False)
    assert_control(control_duration_s < MAX_READ_DURATION_S, f"with a paused owner: {control_duration_s=:.2f}")
    duration_s = run_scenario("trigger", True)
    description = f"the read took {duration_s:.2f} s; {control_duration_s=:.2f}"
    assert_property(duration_s < MAX_READ_DURATION_S, description)
    return description
