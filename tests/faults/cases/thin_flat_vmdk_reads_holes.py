"""Publishing a thin flat VMDK takes time in proportion to its data, not to its virtual size.

The disk has 16 GiB, of which 16 MiB are allocated. The control publishes its extent as a raw file.
"""

import json
import time

from common import WORK_DIRECTORY, assert_control, assert_property, run_program
from repository_operations import create_cluster

MAX_DURATION_S = 8


def publish_source(cluster, name):
    start_time = time.monotonic()
    result = cluster.run_command("image", "publish", "image", WORK_DIRECTORY / name, "--json")
    return json.loads(result.stdout)["digest"], time.monotonic() - start_time


def run_check():
    cluster = create_cluster(0)
    descriptor = WORK_DIRECTORY / "disk.vmdk"
    run_program("qemu-img", "create", "-f", "vmdk", "-o", "subformat=monolithicFlat", descriptor, "16G")
    run_program("qemu-io", "-f", "vmdk", "-c", "write -P 7 1M 16M", descriptor)
    (WORK_DIRECTORY / "disk.raw").hardlink_to(WORK_DIRECTORY / "disk-flat.vmdk")
    raw_digest, raw_duration_s = publish_source(cluster, "disk.raw")
    digest, duration_s = publish_source(cluster, descriptor.name)
    summary = f"{duration_s=:.1f} {raw_duration_s=:.1f}"
    assert_control(digest == raw_digest and raw_duration_s < MAX_DURATION_S, summary)
    assert_property(duration_s < MAX_DURATION_S, summary)
    return summary
