"""`cluster restore --confirm-hosts` reports an incomplete version, also when it repeats itself with the reserve.

The trigger is ENOSPC at the copy of its record to `catalog`. The control has no fault.
"""

from pathlib import Path

from cluster import REPOSITORY
from common import assert_control, assert_property
from repository_operations import create_cluster, describe_result, list_versions, publish_content
from repository_syscall_faults import TRACE_PATH, run_with_fault

ARGUMENTS = ("cluster", "restore", "--confirm-hosts")


def run_check():
    cluster = create_cluster(1)
    for content_id in (1, 2):
        publish_content(cluster, content_id)
    Path(list_versions(cluster)[1]["data_path"]).unlink()
    result = cluster.run_command(*ARGUMENTS)
    assert_control("image@1 is incomplete" in result.stderr, describe_result(result))
    result = run_with_fault(ARGUMENTS, "pwrite64,pwritev", "error=ENOSPC", path=REPOSITORY / "catalog")
    assert_control("INJECTED" in TRACE_PATH.read_text(), "no fault was injected")
    assert_property("image@1 is incomplete" in result.stderr, describe_result(result))
    return describe_result(result)
