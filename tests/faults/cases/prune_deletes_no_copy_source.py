"""A prune deletes no file that a published version needs.

A publish is killed after it has linked its data file, and the operator publishes that file with --no-copy. One trigger
is a symbolic link to the file. The other is a prune while that publish pauses before its record. The control names
the file directly, and runs the commands in sequence.
"""

import subprocess
import time

from cluster import REPOSITORY
from common import WORK_DIRECTORY, assert_control, assert_property
from nbd_client import Client
from repository_operations import create_cluster, create_source, find_read_error, publish_content
from repository_syscall_faults import build_traced_command, run_with_fault


def publish_abandoned_file(cluster, content_id, uses_link=False, is_concurrent=False):
    """Return the read error of a desktop of the new version, or None."""
    old_paths = set(REPOSITORY.glob("*.raw"))
    run_with_fault(["image", "publish", "image", create_source(content_id)], "link,linkat", "signal=KILL", 3)
    (source,) = set(REPOSITORY.glob("*.raw")) - old_paths
    if uses_link:
        (WORK_DIRECTORY / "golden.img").symlink_to(source)
        source = WORK_DIRECTORY / "golden.img"
    image = f"other{content_id}"
    arguments = ["image", "publish", image, source, "--no-copy", "--format", "raw"]
    publish = subprocess.Popen(build_traced_command(arguments, "link,linkat", "delay_enter=3000000"),
                               stdout=subprocess.DEVNULL)
    if is_concurrent:
        time.sleep(1.5)
    else:
        publish.wait()
    cluster.run_command("image", "prune", "image", "--keep", 1)
    if publish.wait() != 0:
        assert_control(is_concurrent, f"the publish had exit_code={publish.returncode}")
        return None
    try:
        return find_read_error(Client(cluster.create_desktop(0, image, image), timeout_s=20), content_id)
    except OSError as error:
        return repr(error)


def run_check():
    cluster = create_cluster(1)
    cluster.start_daemons()
    publish_content(cluster, 1)
    error = publish_abandoned_file(cluster, 2)
    assert_control(not error, f"in sequence and without a link, {error}")
    errors = {"link": publish_abandoned_file(cluster, 3, uses_link=True),
              "concurrent": publish_abandoned_file(cluster, 4, is_concurrent=True)}
    assert_property(not any(errors.values()), str(errors))
    return "each version is readable"
