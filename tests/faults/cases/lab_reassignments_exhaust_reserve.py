"""On a full array, a prune and a rollback work after any number of labs have released an assigned version."""

from pathlib import Path

from cluster import REPOSITORY
from common import MIB, assert_property, mount_tmpfs, run_program
from repository_operations import create_cluster, describe_result, list_versions, publish_content


def run_check():
    order_count = 70
    mount_tmpfs(REPOSITORY, 64 * MIB)
    cluster = create_cluster(1)
    cluster.start_daemons()
    for content_id in (1, 2, 3):
        publish_content(cluster, content_id)
    path = Path(list_versions(cluster)[1]["data_path"])
    for index in range(order_count):
        cluster.run_desktop_command(0, "create", f"desktop{index}", "--image", "image", "--label", f"lab{index}")
    for index in range(order_count):
        cluster.run_command("desktop", "reset", "--label", f"lab{index}", "--all-hosts", "--image", "image@2")
    run_program("dd", "if=/dev/zero", f"of={REPOSITORY}/other-user", "bs=4k", check=False)
    exit_codes = [cluster.run_command("desktop", "reset", "--label", f"lab{index}", "--all-hosts", "--image", "image",
                                      check=False).returncode for index in range(order_count)]
    rollback = cluster.run_command("image", "rollback", "image", check=False)
    prune = cluster.run_command("image", "prune", "image", "--keep", 2, check=False)
    summary = f"accepted_order_count={exit_codes.count(0)} rollback: {describe_result(rollback)} prune: {describe_result(prune)}"
    assert_property(rollback.returncode == 0 and not path.exists(), summary)
    return summary
