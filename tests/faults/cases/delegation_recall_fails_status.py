"""`status` passes on a healthy cluster whose NFS server delays the command's first open of the catalog.

The delay models the 5.3 s that were measured for an NFS 3 reader of a file with an NFS 4.2 write delegation.
"""

from cluster import REPOSITORY
from common import assert_control, assert_property
from repository_operations import create_cluster, describe_result, publish_content
from repository_syscall_faults import TRACE_PATH, run_with_fault


def run_check():
    cluster = create_cluster(1)
    publish_content(cluster, 1)
    cluster.start_daemons()
    for delay_ms, assert_condition in ((100, assert_control), (5300, assert_property)):
        result = run_with_fault(["status"], "openat", f"delay_enter={delay_ms}ms", path=REPOSITORY / "catalog")
        assert_condition(result.returncode == 0, f"with {delay_ms=}, `status` had {describe_result(result)}")
        assert_control("DELAYED" in TRACE_PATH.read_text(), "no open of the catalog was delayed")
    return "`status` passed"
