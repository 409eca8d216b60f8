"""An unflushed write that the disk lost never reads as the image's bytes.

The agent is killed, its run directory is emptied, and a remount evicts the inode with the writeback error. In the
control, the run directory stays.
"""

import shutil

from cluster import get_run_directory
from common import MIB, assert_control, assert_property, create_ext4_image, run_program
from fault_file_system import FS_PAYLOAD_WRITE, FaultFileSystem
from overlay_desktops import DATA_DIRECTORY, start_cluster
from writeback_error_restart import ACCEPTED_OUTCOMES, evict_page_cache, open_desktop, read_outcomes, write_random_block


def run_check():
    device = FaultFileSystem("device")
    create_ext4_image(device.backing_directory / "ext4", 200 * MIB)
    DATA_DIRECTORY.mkdir()
    mount_command = ("mount", "-o", "loop", device.get_directory() / "ext4", DATA_DIRECTORY)
    run_program(*mount_command)
    cluster = start_cluster()
    for empties_run_directory, assert_condition in ((False, assert_control), (True, assert_property)):
        path = cluster.create_desktop(0, f"desktop{empties_run_directory:d}")
        client = open_desktop(path)
        with device.inject_fault(error_mask=FS_PAYLOAD_WRITE):
            payloads = write_random_block(client, 0)
            evict_page_cache()
        cluster.stop_daemon("agent", 0)
        run_program("umount", DATA_DIRECTORY)
        run_program(*mount_command)
        if empties_run_directory:
            shutil.rmtree(get_run_directory(0))
        cluster.start_daemon("agent", 0)
        outcomes = read_outcomes(path, payloads)
        summary = f"{empties_run_directory=}: {outcomes=}"
        assert_condition(outcomes <= ACCEPTED_OUTCOMES, summary)
    return summary
