"""A version that was published with --no-copy from a file of the repository outlives that file's name.

One source is the data file of a version that is removed while the publish pauses before its record. The other is the
temporary file of a killed publish, named by a symbolic link. The control is a source outside the repository.
"""

import subprocess

from cluster import REPOSITORY
from common import WORK_DIRECTORY, assert_control, assert_property, wait_until
from nbd_client import Client
from repository_operations import (IMAGE_SIZE, create_cluster, create_source, find_read_error, list_versions,
                                   publish_content)
from repository_syscall_faults import TRACE_PATH, build_traced_command, run_with_fault


def find_version_error(cluster, image, content_id):
    try:
        return find_read_error(Client(cluster.create_desktop(0, image, image), timeout_s=20), content_id)
    except OSError as error:
        return repr(error)


def publish_during_prune(cluster, image, source):
    TRACE_PATH.unlink(missing_ok=True)
    arguments = ["image", "publish", image, source, "--no-copy", "--format", "raw"]
    publish = subprocess.Popen(build_traced_command(arguments, "link,linkat", "delay_enter=3000000"),
                               stdout=subprocess.DEVNULL)
    is_paused = wait_until(lambda: TRACE_PATH.exists() and "link" in TRACE_PATH.read_text(), 20)
    assert_control(is_paused, "the publish did not reach its first link")
    cluster.run_command("image", "prune", "image", "--keep", 1)
    assert_control(publish.wait() == 0, f"the publish of {source} had exit_code={publish.returncode}")


def run_check():
    cluster = create_cluster(1)
    cluster.options["node"] += ["--no-preload"]
    cluster.start_daemons()
    publish_content(cluster, 1)
    publish_during_prune(cluster, "external", create_source(2))
    assert_control(not find_version_error(cluster, "external", 2), "the external source is unreadable")

    publish_content(cluster, 3)
    publish_during_prune(cluster, "clone", list_versions(cluster)[1]["data_path"])
    assert_control(1 not in list_versions(cluster), "the prune kept version 1")

    run_with_fault(["image", "publish", "image", create_source(4)], "link,linkat", "signal=KILL", 1)
    (temporary_path,) = (path for path in REPOSITORY.glob("tmp.*") if path.stat().st_size == IMAGE_SIZE)
    (WORK_DIRECTORY / "golden.img").symlink_to(temporary_path)
    cluster.run_command("image", "publish", "salvaged", WORK_DIRECTORY / "golden.img", "--no-copy", "--format", "raw")
    cluster.run_command("image", "prune", "image", "--keep", 1)

    errors = [find_version_error(cluster, "clone", 1), find_version_error(cluster, "salvaged", 4)]
    assert_property(not any(errors), str(errors))
    return "each version is readable"
