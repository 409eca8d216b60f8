"""On a full array, the commands that a removal asks for succeed, so that a prune can free space.

The prune needs a forced host removal, the acceptance of a data directory, a confirmation of the hosts and a lab's new
assignment. The control is a prune that records its pending removals on the same full array.
"""

import shutil

from cluster import AGENT_PORT_BASE, REPOSITORY
from common import MIB, WORK_DIRECTORY, assert_control, assert_property, mount_tmpfs, run_program
from repository_operations import create_cluster, describe_result, list_versions, publish_content

COMMANDS = (("host", "remove", "host1", "--force"),
            ("host", "add", "host0", f"--agent=127.0.0.1:{AGENT_PORT_BASE}", "--replace"),
            ("cluster", "restore", "--confirm-hosts"),
            ("desktop", "reset", "--label", "B12", "--all-hosts", "--image", "image"))


def run_on_full_array(cluster, *arguments):
    run_program("dd", "if=/dev/zero", f"of={REPOSITORY}/other-user", "bs=4k", "oflag=append", "conv=notrunc", check=False)
    return cluster.run_command(*arguments, check=False)


def run_check():
    mount_tmpfs(REPOSITORY, 64 * MIB)
    cluster = create_cluster(2)
    cluster.start_daemons()
    for content_id in (1, 2, 3):
        publish_content(cluster, content_id)
    cluster.create_desktop(0, "desktop")
    cluster.run_desktop_command(0, "reset", "desktop", "--label", "B12")
    cluster.run_command("desktop", "reset", "--label", "B12", "--all-hosts", "--image", "image@2")
    for role, host in (("node", 1), ("agent", 1), ("agent", 0)):
        cluster.stop_daemon(role, host)
    shutil.rmtree(WORK_DIRECTORY / "agent0")
    cluster.start_daemon("agent", 0)
    prune = run_on_full_array(cluster, "image", "prune", "image", "--keep", 1)
    assert_control("image@1 is pending" in prune.stdout, describe_result(prune))

    results = {" ".join(command[:2]): run_on_full_array(cluster, *command) for command in COMMANDS}
    failures = {name: describe_result(result) for name, result in results.items() if result.returncode != 0}
    assert_property(not failures, str(failures))
    prune = run_on_full_array(cluster, "image", "prune", "image", "--keep", 1)
    assert_property(list(list_versions(cluster)) == [3], describe_result(prune))
    return "the prune removed both versions"
