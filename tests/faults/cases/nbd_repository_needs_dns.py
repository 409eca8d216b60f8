"""While DNS is down, daemons use each name's last known addresses, so desktops still boot.

The repository is nbd://array:10809, as in docs/benchmarking.md. Its server keeps running, but the name stops resolving
in this case's private mount namespace. The controls are boots before and after that.
"""

import subprocess

from cluster import REPOSITORY, Cluster
from common import WORK_DIRECTORY, assert_control, assert_property, run_program
from readpath_support import boot_desktop, identify_seed, publish_random_image

HOSTS_ENTRY = "127.0.0.1 array\n"
TIMEOUT_S = 10


def replace_system_file(name, content):
    path = WORK_DIRECTORY / name
    path.write_text(content)
    run_program("mount", "--bind", path, f"/etc/{name}")
    return path


def can_boot(socket_path):
    return identify_seed(boot_desktop(socket_path, TIMEOUT_S), ["image"]) == "image"


def run_check():
    replace_system_file("resolv.conf", "nameserver 127.0.0.1\n")  # No server listens there.
    hosts_path = replace_system_file("hosts", HOSTS_ENTRY)
    cluster = Cluster(1)
    publish_random_image(cluster, "image", 16)
    subprocess.Popen(["nbdkit", "-fr", "-t", "1", "-i", "127.0.0.1", "file", f"dir={REPOSITORY}"])
    for role in ("node", "agent"):
        cluster.repositories[role, 0] = "nbd://array:10809"
    cluster.start_daemons()
    socket_paths = [cluster.create_desktop(0, f"desktop{index}") for index in range(3)]
    assert_control(can_boot(socket_paths[0]), "no boot before the DNS outage")
    hosts_path.write_text("")
    has_booted = can_boot(socket_paths[1])
    hosts_path.write_text(HOSTS_ENTRY)
    assert_control(can_boot(socket_paths[2]), "no boot after the DNS outage")
    message = f"within {TIMEOUT_S} s during the DNS outage: {has_booted=}"
    assert_property(has_booted, message)
    return message
