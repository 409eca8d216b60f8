"""A saved guest resumes once the repository has its version's files, and `image verify` passes.

The trigger is that the files are copied into the repository after `cluster restore`. In the control, the same disk is
published again.
"""

import random
import shutil

from common import MIB, assert_control, assert_property
from libvirt_site import add_host, create_cluster
from cluster import REPOSITORY
from repository_operations import create_backup, replace_repository

CONTENT = bytes(MIB) + random.Random(1).randbytes(7 * MIB)


def run_check():
    cluster = create_cluster()
    host = add_host(cluster)
    earlier_files = set(REPOSITORY.glob("*.raw"))
    cluster.publish_image("base", CONTENT)
    (data_file,) = set(REPOSITORY.glob("*.raw")) - earlier_files
    host.start_and_write()
    host.wait_for_run_metadata()
    host.run_virsh("managedsave", "guest")
    complete_backup, live_backup = create_backup("complete"), create_backup("live")
    (live_backup / data_file.name).unlink()
    replace_repository(live_backup)
    cluster.run_command("cluster", "restore")
    host.agent.restart()
    assert_control(host.try_virsh("start", "guest").returncode != 0, "the guest resumed without its data file")
    shutil.copy2(complete_backup / data_file.name, data_file)
    cluster.run_command("image", "verify", "base@2")
    cluster.run_command("image", "promote", "base@2")
    result = host.try_virsh("start", "guest")
    if result.returncode != 0:
        cluster.publish_image("base", CONTENT)
        assert_control(host.try_virsh("start", "guest").returncode == 0, "the publish did not allow the resume")
    assert_property(result.returncode == 0, f"after verify and promote: {' '.join(result.stderr.split())[-300:]}")
    return "the guest resumed"
