"""On a full array, a prune works after a command whose claim file has taken the last free block."""

import os
from pathlib import Path

from cluster import REPOSITORY
from common import MIB, assert_control, assert_property, mount_tmpfs, run_program
from repository_operations import create_cluster, describe_result, list_versions, publish_content


def run_check():
    mount_tmpfs(REPOSITORY, 64 * MIB)
    cluster = create_cluster(1)
    cluster.start_daemons()
    for content_id in (1, 2):
        publish_content(cluster, content_id)
    path, filler_path = Path(list_versions(cluster)[1]["data_path"]), REPOSITORY / "other-user"
    cluster.run_desktop_command(0, "create", "desktop", "--image", "image", "--label", "B12")
    for index in range(300):
        run_program("dd", "if=/dev/zero", f"of={filler_path}", "bs=4k", "oflag=append", "conv=notrunc", check=False)
        os.truncate(filler_path, filler_path.stat().st_size - 4096)
        order = cluster.run_command("desktop", "reset", "--label", "B12", "--all-hosts", check=False)
        if order.returncode:
            break
    assert_control(order.returncode, "no record crossed a block boundary")
    prune = cluster.run_command("image", "prune", "image", "--keep", 1, check=False)
    summary = f"{index=} order: {describe_result(order)} prune: {describe_result(prune)}"
    assert_property(not path.exists(), summary)
    return summary
