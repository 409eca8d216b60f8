"""`diagnose --all-hosts` ends promptly although one agent's data disk is slow.

The trigger is a latency of 100 ms. In the control, the disk is healthy.
"""

import time

from cluster import Cluster
from common import assert_control, assert_property
from warm_counts_damaged_boot_set import BLOCK_COUNT, publish_profiled_image

MAX_DURATION_S = 25


def run_check():
    cluster = Cluster(1, agent_memory_mib=8)
    disk = cluster.mount_agent_disk(0)
    publish_profiled_image(cluster)
    cluster.start_daemons()
    cluster.run_command("image", "warm")
    for delay_us, assert_condition in ((0, assert_control), (100_000, assert_property)):
        disk.set_fault(delay_us=delay_us)
        start_time = time.monotonic()
        result = cluster.run_command("diagnose", "--all-hosts", "--min-free-space", "1MiB", check=False)
        duration_s = time.monotonic() - start_time
        summary = f"{delay_us=} {BLOCK_COUNT=} {duration_s=:.1f} exit_code={result.returncode} {result.stdout!r}"
        assert_condition(duration_s < MAX_DURATION_S, summary)
    disk.clear_fault()
    return summary
