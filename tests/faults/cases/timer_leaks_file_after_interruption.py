"""The timer frees the space of a removal whose earlier run was killed, or failed, at the unlink of the data file.

SIGKILL at the unlink stands for a power failure. The control is a run without a fault.
"""

from pathlib import Path

from common import assert_control, assert_property
from repository_operations import create_cluster, describe_result, list_versions, publish_content
from repository_syscall_faults import run_with_fault

TIMER = ("image", "remove", "--pending")


def run_check():
    cluster = create_cluster(1)
    cluster.start_daemons()
    publish_content(cluster, 1)
    kept_files = {}
    for version, action in enumerate((None, "signal=KILL", "error=EIO"), 1):
        publish_content(cluster, version + 1)
        path = Path(list_versions(cluster)[version]["data_path"])
        cluster.stop_daemon("agent", 0)
        cluster.run_command("image", "remove", f"image@{version}", check=False)
        cluster.start_daemon("agent", 0)
        cluster.wait_until_ready()
        if action:
            run_with_fault(TIMER, "unlink,unlinkat", action, path=path)
            assert_control(path.exists(), f"{action=} missed the unlink")
        results = [cluster.run_command(*TIMER, check=False) for _ in range(3)]
        assert_control(version not in list_versions(cluster), describe_result(results[-1]))
        assert_control(action or not path.exists(), "the file remains without a fault")
        if path.exists():
            kept_files[action] = describe_result(results[-1])
    assert_property(not kept_files, f"the data file remains after three timer runs: {kept_files}")
    return "the timer deleted each file"
