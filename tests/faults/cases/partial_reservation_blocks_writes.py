"""A desktop that has lost a part of its reservation can write again once that part fits.

The overlay is truncated as by a trim whose record a crash has lost, and another program takes the released space. In the
control, the disk is not full at the agent's start.
"""

import os
import signal

from cluster import Cluster
from common import MIB, assert_control, assert_property, run_program
from nbd_client import FLAG_FUA, FLAG_NO_HOLE, WRITE_ZEROES, connect_with_retries
from overlay_desktops import PAYLOAD
from sparse_overlay_fills_disk import mount_ext4


def shrink_file(path, length):
    os.truncate(path, path.stat().st_size - length)
    os.sync()


def run_check():
    disk = mount_ext4("disk", 600 * MIB)
    cluster = Cluster(1)
    cluster.data_directories["agent", 0] = disk / "data"
    cluster.publish_image(320 * MIB)
    cluster.start_daemons()
    path, filler_path = cluster.create_desktop(0, "zeroed"), disk / "filler"
    for free_mib, assert_condition in ((200, assert_control), (2, assert_property)):
        client = connect_with_retries(path, 20)
        reply = client.run_request(WRITE_ZEROES, 0, 300 * MIB, flags=FLAG_FUA | FLAG_NO_HOLE)
        assert_control(reply.error == 0, "the zeroes failed")
        client.close()
        cluster.stop_daemon("agent", 0, signal.SIGTERM)
        shrink_file(next((disk / "data").rglob("zeroed.overlay")), 20 * MIB)
        run_program("dd", "if=/dev/zero", f"of={filler_path}", "bs=1M", check=False)
        shrink_file(filler_path, free_mib * MIB)
        cluster.start_daemon("agent", 0)
        client = connect_with_retries(path, 20)
        shrink_file(filler_path, (200 - free_mib) * MIB)
        error = client.write_bytes(MIB, PAYLOAD, FLAG_FUA)
        summary = f"with {free_mib=} at the agent's start and 200 MiB later, a write has {error=}"
        assert_condition(error == 0, summary)
        client.close()
        filler_path.unlink()
    return summary
