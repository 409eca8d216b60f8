"""`image prune` does not delete the version of a running desktop.

The trigger is that the desktop's agent runs under another host's name, as on a cloned machine. The registered host name
resolves to a different local address for that agent. Refusing its start or its boots also keeps the promise.
"""

import os
import subprocess
import time

from cluster import AGENT_PORT_BASE, get_run_directory, get_socket_path
from common import WORK_DIRECTORY, assert_control, assert_property, run_program, wait_until
from nbd_client import Client, connect_with_retries
from repository_operations import (build_command, create_cluster, describe_result, find_read_error, publish_content,
                                   write_marker)

CLONE_HOST = 2


def write_hosts_file(address):
    path = WORK_DIRECTORY / f"hosts-{address}"
    path.write_text(f"127.0.0.1 localhost\n{address} host1\n")
    return path


def start_cloned_agent(cluster):
    agent = build_command("agent", "--name", "host1", "--memory", "64MiB", *cluster.options["agent"],
                          "--data-directory", WORK_DIRECTORY / "clone", "--run-directory",
                          get_run_directory(CLONE_HOST))
    script = 'mount --bind "$0" /etc/hosts && exec "$@"'
    with (WORK_DIRECTORY / "clone.log").open("ab") as log:
        subprocess.Popen(["unshare", "--mount", "sh", "-c", script, write_hosts_file("127.0.1.1"), *agent], stdout=log,
                         stderr=log, env={"BOOTCACHE_PRELOAD": "false", **os.environ})
    wait_until(lambda: cluster.run_desktop_command(CLONE_HOST, "list", check=False).returncode == 0, 20)


def prune_under_desktop(cluster, image, client, content_id):
    write_marker(client)
    publish_content(cluster, content_id + 1, image=image)
    prune = cluster.run_command("image", "prune", image, "--keep", 1, check=False)
    time.sleep(2)
    return prune, find_read_error(client, content_id)


def run_check():
    run_program("mount", "--bind", write_hosts_file("127.0.0.1"), "/etc/hosts")
    cluster = create_cluster(2)
    cluster.run_command("host", "add", "host1", f"--agent=host1:{AGENT_PORT_BASE + 1}", "--replace")
    publish_content(cluster, 1, image="control")
    publish_content(cluster, 3)
    cluster.start_daemons()
    prune, read_error = prune_under_desktop(cluster, "control", Client(cluster.create_desktop(1, "own", "control")), 1)
    assert_control(not read_error, f"on the registered agent, prune had {describe_result(prune)}; {read_error}")

    start_cloned_agent(cluster)
    result = cluster.run_desktop_command(CLONE_HOST, "create", "desktop", "--image", "image", check=False)
    client = result.returncode == 0 and connect_with_retries(get_socket_path(CLONE_HOST, "desktop"), 5)
    if not client:
        return f"the second agent serves no desktop: {describe_result(result)}"
    prune, read_error = prune_under_desktop(cluster, "image", client, 3)
    summary = f"the second agent named host1 booted image@1; prune had {describe_result(prune)}; {read_error}"
    assert_property(not read_error, summary)
    return summary
