"""The disk tier stays within --disk, also after a restart has lowered it to 0. The control lowers it to 8 MiB."""

import contextlib
import signal

from cluster import Cluster
from common import MIB, WORK_DIRECTORY, assert_control, assert_property, wait_until
from readpath_support import publish_random_image


def measure_segments_mib():
    size_bytes = 0
    for path in (WORK_DIRECTORY / "node0").rglob("*.segment"):
        with contextlib.suppress(FileNotFoundError):
            size_bytes += path.stat().st_size
    return size_bytes / MIB


def run_check():
    cluster = Cluster(1)
    publish_random_image(cluster, "image", 256)
    cluster.start_daemons()
    for limit_mib, assert_condition in ((8, assert_control), (0, assert_property)):
        cluster.run_command("image", "warm")
        assert_control(measure_segments_mib() >= 16, "the image is not on the disk")
        cluster.options["node"] = ["--disk", f"{limit_mib}MiB"]
        cluster.restart_daemon("node", 0, signal.SIGTERM)
        is_within_limit = wait_until(lambda: measure_segments_mib() <= limit_mib, 15)
        assert_condition(is_within_limit, f"segments take {measure_segments_mib()} MiB with {limit_mib=}")
        cluster.options["node"] = []
        cluster.restart_daemon("node", 0, signal.SIGTERM)
        cluster.wait_until_ready()
    return "the node deleted its segments"
