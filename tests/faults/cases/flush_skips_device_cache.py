"""A flush completes only after the block device has flushed its write cache, with and without the host's journal.

The cases that simulate power loss cannot check this, because their loop device keeps every write that it has received.
"""

from common import MIB, assert_control, assert_property, create_ext4_image, run_program
from fault_file_system import FS_SYNC, FaultFileSystem
from journal_damaged_after_power_loss import start_journal
from nbd_client import FLUSH, Client
from overlay_desktops import DATA_DIRECTORY, PAYLOAD, start_cluster
from shared_journal_loses_flushed_writes import is_linked_to_journal

HANG_DURATION_S = 1


def check_flush(cluster, device, desktop, uses_journal):
    client = Client(cluster.create_desktop(0, desktop))
    assert_control(client.write_bytes(0, PAYLOAD) == 0, "a write failed without a fault")
    is_linked = is_linked_to_journal(next(DATA_DIRECTORY.rglob(f"{desktop}.overlay")))
    assert_control(is_linked == uses_journal, f"{uses_journal=}, but the overlay has {is_linked=}")
    # A commit of ext4's own journal would otherwise block the device.
    run_program("sync", "--file-system", DATA_DIRECTORY)
    with device.inject_fault(hang_mask=FS_SYNC):
        client.send_request(FLUSH)
        assert_property(not client.receive_replies(HANG_DURATION_S), f"{uses_journal=}: the flush did not wait for the device")
    assert_control(client.receive_reply().error == 0, "the flush failed after the device had recovered")
    client.close()


def run_check():
    device = FaultFileSystem("device")
    create_ext4_image(device.backing_directory / "ext4", 200 * MIB)
    DATA_DIRECTORY.mkdir()
    run_program("mount", "-o", "loop", device.get_directory() / "ext4", DATA_DIRECTORY)
    cluster = start_cluster()
    check_flush(cluster, device, "committed", uses_journal=False)
    start_journal(cluster)
    check_flush(cluster, device, "journaled", uses_journal=True)
    return "both flushes waited for the device"
