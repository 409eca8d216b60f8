"""Zeroes that were written with NO_HOLE can be overwritten on a full disk, also after an agent restart.

The agent runs as its service account on an ext4 with default options, which a program of root has filled.
"""

import os
import signal

from cluster import Cluster
from common import MIB, WORK_DIRECTORY, assert_control, assert_property, run_program
from nbd_client import FLAG_FUA, FLAG_NO_HOLE, WRITE_ZEROES, Client, connect_with_retries
from overlay_desktops import DATA_DIRECTORY, PAYLOAD
from overlay_full_disk import fill_file_system
from service_account import SERVICE_ID, use_service_account

RESERVED_BYTES = 8 * MIB


def get_allocated_bytes():
    return next(DATA_DIRECTORY.rglob("guest.overlay")).stat().st_blocks * 512


def run_check():
    image_path = WORK_DIRECTORY / "ext4"
    run_program("truncate", "--size", 256 * MIB, image_path)
    run_program("mkfs.ext4", "-q", "-b", 4096, image_path)
    run_program("mount", "--mkdir", "-o", "loop", image_path, DATA_DIRECTORY)
    os.chown(DATA_DIRECTORY, SERVICE_ID, SERVICE_ID)
    cluster = Cluster(1)
    use_service_account(cluster)
    cluster.data_directories["agent", 0] = DATA_DIRECTORY
    cluster.publish_image(16 * MIB)
    cluster.start_daemons()
    path = cluster.create_desktop(0, "guest")
    client = Client(path)
    reply = client.run_request(WRITE_ZEROES, 0, RESERVED_BYTES, flags=FLAG_NO_HOLE | FLAG_FUA)
    assert_control(reply.error == 0, f"the reservation failed: {reply.error_message}")
    fill_file_system()
    assert_control(client.write_bytes(12 * MIB, PAYLOAD * 16, FLAG_FUA) != 0, "the disk is not full")
    assert_control(client.write_bytes(0, PAYLOAD, FLAG_FUA) == 0, "a reserved write failed without a restart")
    bytes_before = get_allocated_bytes()

    cluster.restart_daemon("agent", 0, signal.SIGTERM)
    client = connect_with_retries(path, 30)
    assert_control(client, "the desktop did not open after the restart")
    error = client.write_bytes(MIB, PAYLOAD, FLAG_FUA)
    summary = f"reserved write: errno={error}; allocated_bytes before={bytes_before} after={get_allocated_bytes()}"
    assert_property(error == 0, f"the restart released the reservation: {summary}")
    return summary
