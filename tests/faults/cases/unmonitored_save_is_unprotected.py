"""A guest that was saved without the hook keeps its disk through a host reboot, also without its monitor and log."""

from common import assert_control, assert_property
from rotated_log_hides_unreported_save import LOG_PATH, create_host, is_write_kept


def run_check():
    host = create_host()
    host.disable_monitors()
    assert_control(is_write_kept(host, LOG_PATH.touch), "a power-on discarded the write although the log had the save")
    assert_property(is_write_kept(host, LOG_PATH.unlink), "without the log, a power-on discarded the saved guest's write")
    return "the saved guest's write was kept"
