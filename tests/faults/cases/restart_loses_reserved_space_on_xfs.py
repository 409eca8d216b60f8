"""Zeroes that were written with NO_HOLE can be overwritten on a full XFS, also after an agent restart.

During the restart, the file system has less free space than the reservation.
"""

import os
import signal

from cluster import Cluster
from common import MIB, WORK_DIRECTORY, assert_control, assert_property, run_program
from nbd_client import FLAG_FUA, FLAG_NO_HOLE, WRITE_ZEROES, Client, connect_with_retries
from overlay_desktops import DATA_DIRECTORY, PAYLOAD
from restart_loses_reserved_space import get_allocated_bytes

RESERVED_BYTES = 64 * MIB
FREE_BYTES_AT_RESTART = 16 * MIB
FILLER_PATH = DATA_DIRECTORY / "filler"


def fill_file_system():
    for block_size in ("1M", "4k"):
        run_program("dd", "if=/dev/zero", f"of={FILLER_PATH}", f"bs={block_size}", "oflag=append", "conv=notrunc",
                    check=False)


def run_check():
    image_path = WORK_DIRECTORY / "xfs"
    run_program("truncate", "--size", 400 * MIB, image_path)
    run_program("mkfs.xfs", "-q", image_path)
    run_program("mount", "--mkdir", "-o", "loop", image_path, DATA_DIRECTORY)
    cluster = Cluster(1)
    cluster.data_directories["agent", 0] = DATA_DIRECTORY
    cluster.publish_image(80 * MIB)
    cluster.start_daemons()
    path = cluster.create_desktop(0, "guest")
    client = Client(path)
    reply = client.run_request(WRITE_ZEROES, 0, RESERVED_BYTES, flags=FLAG_NO_HOLE | FLAG_FUA)
    assert_control(reply.error == 0, f"the reservation failed: {reply.error_message}")
    fill_file_system()
    assert_control(client.write_bytes(70 * MIB, PAYLOAD * 512, FLAG_FUA) != 0, "the disk is not full")
    assert_control(client.write_bytes(0, PAYLOAD * 512, FLAG_FUA) == 0, "a reserved write failed without a restart")
    os.truncate(FILLER_PATH, FILLER_PATH.stat().st_size - FREE_BYTES_AT_RESTART)
    bytes_before = get_allocated_bytes()

    cluster.restart_daemon("agent", 0, signal.SIGTERM)
    client = connect_with_retries(path, 30)
    assert_control(client, "the desktop did not open after the restart")
    bytes_after = get_allocated_bytes()
    fill_file_system()
    error = client.write_bytes(8 * MIB, PAYLOAD * 512, FLAG_FUA)
    summary = f"reserved write: errno={error}; allocated {bytes_before=} {bytes_after=}"
    assert_property(error == 0, f"the restart released the reservation: {summary}")
    return summary
