"""A desktop whose reserved space no longer fits leaves the free space to the other desktops.

The data directory is copied with `cp -a` to a disk that holds all of its data, but not one desktop's reservation.
Compaction has punched a hole in that overlay, so its copy is sparse.
"""

import shutil
import signal

from cluster import Cluster
from common import MIB, WORK_DIRECTORY, assert_control, assert_property, create_ext4_image, run_program
from nbd_client import FLAG_FUA, FLAG_NO_HOLE, WRITE_ZEROES, Client, connect_with_retries
from overlay_desktops import PAYLOAD


def mount_ext4(name, size):
    create_ext4_image(WORK_DIRECTORY / f"{name}.img", size)
    run_program("mount", "--mkdir", "-o", "loop", WORK_DIRECTORY / f"{name}.img", WORK_DIRECTORY / name)
    return WORK_DIRECTORY / name


def run_check():
    old_disk, new_disk = mount_ext4("old", 1024 * MIB), mount_ext4("new", 300 * MIB)
    flags = FLAG_FUA | FLAG_NO_HOLE
    cluster = Cluster(1)
    cluster.data_directories["agent", 0] = old_disk / "data"
    cluster.publish_image(320 * MIB)
    cluster.start_daemons()
    paths = [cluster.create_desktop(0, desktop) for desktop in ("zeroed", "other")]
    clients = [Client(path) for path in paths]
    assert_control(clients[0].run_request(WRITE_ZEROES, 0, 300 * MIB, flags=flags).error == 0, "the zeroes failed")
    for _ in range(64):
        assert_control(clients[0].write_bytes(0, PAYLOAD * 256, FLAG_FUA) == 0, "an overwrite failed")
    assert_control(clients[1].write_bytes(0, PAYLOAD, FLAG_FUA) == 0, "a write failed without a fault")
    for client in clients:
        client.close()
    cluster.stop_daemon("agent", 0, signal.SIGTERM)
    run_program("cp", "-a", old_disk / "data", new_disk)
    free_mib_before = shutil.disk_usage(new_disk).free // MIB
    cluster.data_directories["agent", 0] = new_disk / "data"
    cluster.start_daemon("agent", 0)
    clients = [connect_with_retries(path, 20) for path in paths]
    assert_control(all(clients), "a desktop did not open after the copy")
    free_mib_after = shutil.disk_usage(new_disk).free // MIB
    error = clients[1].write_bytes(MIB, PAYLOAD * 16, FLAG_FUA)
    summary = f"the other desktop's write: errno={error}; {free_mib_before=} {free_mib_after=}"
    assert_property(error == 0, summary)
    return summary
