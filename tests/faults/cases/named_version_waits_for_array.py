"""While the array is paused, a libvirt guest that names its version powers on with a clean disk.

The desktop has a label. In the control, it follows the current version, and its power-on waits for the array.
"""

import time

from common import assert_control, assert_property
from libvirt_site import MARKER_OFFSET, create_cluster
from lifecycle_site import add_host, summarize_result

MAX_START_DURATION_S = 15


def check_power_on(host):
    """Return the duration of `virsh start`."""
    start_time = time.monotonic()
    result = host.try_virsh("start", "guest")
    duration_s = round(time.monotonic() - start_time, 1)
    assert_property(result.returncode == 0 and duration_s <= MAX_START_DURATION_S, f"{duration_s=}: {summarize_result(result)}")
    assert_property(host.read_bytes(MARKER_OFFSET, 1) == b"\x01", "the disk is not a clean one of version 1")
    host.write_from_qemu(MARKER_OFFSET, 7)
    host.run_virsh("destroy", "guest")
    return duration_s


def run_check():
    cluster = create_cluster()
    array = cluster.start_array()
    host = add_host(cluster)
    host.set_label("B12")
    host.define_domain(host.make_command_line_xml())
    array.pause()
    start = host.spawn_virsh("start", "guest")
    time.sleep(6)
    assert_control(not host.find_pids("qemu-system-x86_64"), "the power-on of the current version did not wait")
    array.resume()
    start.wait_for_exit()
    host.run_virsh("destroy", "guest")

    cluster.publish_image("base", b"\x02" * 2 * MARKER_OFFSET)
    host.run_desktop_command("reset", "guest", "--image", "base@1")
    durations_s = {"no outage": check_power_on(host)}
    array.pause()
    durations_s["outage"] = check_power_on(host)
    array.resume()
    return f"{durations_s=}"
