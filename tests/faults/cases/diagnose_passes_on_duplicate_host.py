"""`diagnose` does not exit 0 on a host whose agent refuses every boot.

The trigger is an agent that runs under another host's name, as on a cloned machine. The control is the registered host.
"""

import time

from cluster import AGENT_PORT_BASE, get_run_directory
from common import WORK_DIRECTORY, assert_control, assert_property, run_program
from duplicate_host_name_deletes_used_version import CLONE_HOST, start_cloned_agent, write_hosts_file
from repository_operations import build_command, create_cluster, describe_result, publish_content

DUPLICATE_NOTICE_DELAY_S = 7


def run_on_clone(*arguments):
    script = 'mount --bind "$0" /etc/hosts && exec "$@"'
    return run_program("unshare", "--mount", "sh", "-c", script, write_hosts_file("127.0.1.1"),
                       *build_command(*arguments), check=False)


def run_check():
    run_program("mount", "--bind", write_hosts_file("127.0.0.1"), "/etc/hosts")
    cluster = create_cluster(2)
    cluster.run_command("host", "add", "host1", f"--agent=host1:{AGENT_PORT_BASE + 1}", "--replace")
    publish_content(cluster, 1)
    cluster.start_daemons()
    cluster.run_command("image", "warm", "image")
    options = ("--name", "host1", "--min-free-space", "1MiB", "--data-directory", WORK_DIRECTORY)
    cluster.create_desktop(1, "control")
    result = cluster.run_command("diagnose", *options, "--run-directory", get_run_directory(1), check=False)
    assert_control(result.returncode == 0, f"on the registered host, diagnose had {describe_result(result)}")

    start_cloned_agent(cluster)
    time.sleep(DUPLICATE_NOTICE_DELAY_S)
    options += ("--run-directory", get_run_directory(CLONE_HOST))
    creation = cluster.run_desktop_command(CLONE_HOST, "create", "desktop", "--image", "image", check=False)
    exit_codes = {"diagnose": run_on_clone("diagnose", *options).returncode,
                  "diagnose --all-hosts": run_on_clone("diagnose", "--all-hosts", *options).returncode,
                  "status": run_on_clone("status").returncode}
    summary = f"on the clone, exit_codes={exit_codes}; `desktop create` had {describe_result(creation)}"
    assert_property(creation.returncode == 0 or exit_codes["diagnose"] != 0, summary)
    return summary
