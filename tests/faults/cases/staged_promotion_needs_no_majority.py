"""With --outage-boots, no boot gets the old version after `image promote` of a staged version has succeeded.

Two of three hosts are paused during the command, while the mounts hang. In the control, the version is not staged.
"""

import contextlib
import signal
import time

from cluster import Cluster
from common import MIB, WORK_DIRECTORY, assert_control, assert_property
from fault_file_system import FS_ALL
from nbd_client import Client
from repository_operations import describe_result
from sectors import write_image


def promote_and_boot(cluster, version):
    """Return whether the boot is outdated, and a description. Version N has N MiB."""
    path = cluster.create_desktop(1, f"desktop{version}")
    processes = [process for (_, host), process in cluster.processes.items() if host > 0]
    with cluster.array.inject_fault(hang_mask=FS_ALL):
        time.sleep(2)
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        result = cluster.run_command("image", "promote", f"image@{version}", check=False)
        for process in processes:
            process.send_signal(signal.SIGCONT)
        with contextlib.closing(Client(path, 20)) as client:
            booted_version = client.size // MIB
    cluster.wait_until_ready()
    return result.returncode == 0 and booted_version != version, f"{version=} {booted_version=} {describe_result(result)}"


def run_check():
    cluster = Cluster(3, has_fuse_array=True)
    for version, options in ((1, []), (2, []), (3, ["--staged"])):
        write_image(WORK_DIRECTORY / "source", version * MIB)
        cluster.run_command("image", "publish", "image", WORK_DIRECTORY / "source", *options)
    cluster.run_command("cluster", "init", "--outage-boots")
    cluster.start_daemons()
    for version, assert_condition in ((1, assert_control), (3, assert_property)):
        is_outdated, description = promote_and_boot(cluster, version)
        assert_condition(not is_outdated, description)
    return description
