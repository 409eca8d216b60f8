"""A host that has confirmed a removal refuses the version with an empty data disk too.

Once that disk is accepted, the earlier confirmation no longer counts, and the host must confirm again.
"""

from cluster import AGENT_PORT_BASE
from common import WORK_DIRECTORY, assert_property
from pending_removals import run_timer_on_host0, start_host, start_pending_removal, stop_host, try_boot
from repository_operations import list_versions


def run_check():
    cluster = start_pending_removal()
    stop_host(cluster, 1)
    cluster.data_directories["agent", 1] = WORK_DIRECTORY / "other-disk"
    start_host(cluster, 1)
    assert_property(not try_boot(cluster, 1), "host1 booted version=1 with an empty data directory")
    cluster.run_command("host", "add", "host1", f"--agent=127.0.0.1:{AGENT_PORT_BASE + 1}", "--replace")
    assert_property(not run_timer_on_host0(cluster), "the confirmation for the former disk deleted version=1")
    stop_host(cluster, 0)
    start_host(cluster, 1)
    cluster.run_command("image", "remove", "--pending")
    assert_property(1 not in list_versions(cluster), "both hosts have confirmed, but version=1 remains")
    return "host1 refused version=1, and confirmed again"
