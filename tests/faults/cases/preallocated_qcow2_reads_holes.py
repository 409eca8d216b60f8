"""Publishing a qcow2 file with preallocation=metadata takes time in proportion to its data, not to its virtual size.

The disk has 16 GiB, of which 16 MiB are written. The control has no preallocation.
"""

import json
import time

from common import WORK_DIRECTORY, assert_control, assert_property, run_program
from repository_operations import create_cluster

MAX_DURATION_S = 8


def publish_disk(cluster, preallocation):
    path = WORK_DIRECTORY / f"{preallocation}.qcow2"
    run_program("qemu-img", "create", "-f", "qcow2", "-o", f"preallocation={preallocation}", path, "16G")
    run_program("qemu-io", "-f", "qcow2", "-c", "write -P 7 1M 16M", path)
    start_time = time.monotonic()
    result = cluster.run_command("image", "publish", "image", path, "--json")
    return json.loads(result.stdout)["digest"], time.monotonic() - start_time


def run_check():
    cluster = create_cluster(0)
    control_digest, control_duration_s = publish_disk(cluster, "off")
    digest, duration_s = publish_disk(cluster, "metadata")
    summary = f"{duration_s=:.1f} {control_duration_s=:.1f}"
    assert_control(digest == control_digest and control_duration_s < MAX_DURATION_S, summary)
    assert_property(duration_s < MAX_DURATION_S, summary)
    return summary
