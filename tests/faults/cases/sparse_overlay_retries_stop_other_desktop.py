"""A desktop whose reserved space no longer fits runs out of space alone, and can write again after a trim.

The data directory is copied as in `sparse_overlay_fills_disk`. Both desktops then write at once.
"""

import concurrent.futures
import signal
import time

from cluster import Cluster
from common import MIB, assert_control, assert_property, run_program
from nbd_client import FLAG_FUA, FLAG_NO_HOLE, TRIM, WRITE_ZEROES, Client, connect_with_retries
from overlay_desktops import PAYLOAD
from sparse_overlay_fills_disk import mount_ext4


def count_write_errors(client, duration_s):
    deadline, error_count = time.monotonic() + duration_s, 0
    while time.monotonic() < deadline:
        error_count += client.write_bytes(MIB, PAYLOAD, FLAG_FUA) != 0
        time.sleep(0.005)
    return error_count


def run_check():
    old_disk, new_disk = mount_ext4("old", 1024 * MIB), mount_ext4("new", 300 * MIB)
    cluster = Cluster(1)
    cluster.data_directories["agent", 0] = old_disk / "data"
    cluster.publish_image(320 * MIB)
    cluster.start_daemons()
    paths = [cluster.create_desktop(0, desktop) for desktop in ("zeroed", "other")]
    client = Client(paths[0])
    flags = FLAG_FUA | FLAG_NO_HOLE
    assert_control(client.run_request(WRITE_ZEROES, 0, 300 * MIB, flags=flags).error == 0, "the zeroes failed")
    for _ in range(64):
        assert_control(client.write_bytes(0, PAYLOAD * 256, FLAG_FUA) == 0, "an overwrite failed")
    client.close()
    cluster.stop_daemon("agent", 0, signal.SIGTERM)
    run_program("cp", "-a", old_disk / "data", new_disk)
    cluster.data_directories["agent", 0] = new_disk / "data"
    cluster.start_daemon("agent", 0)
    zeroed, other = (connect_with_retries(path, 20) for path in paths)
    assert_control(count_write_errors(other, 1) == 0, "a write failed while the other desktop was idle")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        zeroed_error_count, other_error_count = executor.map(count_write_errors, (zeroed, other), (5, 5))
    assert_control(zeroed_error_count > 0, "the reservation fits on the new disk")
    errors = [zeroed.run_request(TRIM, 0, length).error for length in (MIB, 300 * MIB)]
    errors.append(zeroed.write_bytes(0, PAYLOAD, FLAG_FUA))
    summary = f"{other_error_count=}; two trims and a write have {errors=}"
    assert_property(other_error_count == 0 and not any(errors), summary)
    return summary
