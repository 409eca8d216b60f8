"""A refused restore changes nothing: a guest that has written to one of its two desktops powers on after a host crash.

The control omits the restore of the outdated image.
"""

from common import WORK_DIRECTORY, assert_control, assert_property
from libvirt_site import create_cluster
from lifecycle_site import add_host, summarize_result

SAVE_PATH = WORK_DIRECTORY / "guest.save"


def run_check():
    host = add_host(create_cluster())
    host.add_second_desktop("second")
    for has_restore, assert_condition in ((False, assert_control), (True, assert_property)):
        host.start_clean_guest("second")
        host.run_virsh("save", "guest", SAVE_PATH)
        host.run_virsh("restore", SAVE_PATH)
        host.write_to_device("ua-second", 4096, 0xB2)
        host.crash_and_restart()
        if has_restore:
            assert_control(host.try_virsh("restore", SAVE_PATH).returncode != 0, "the outdated image resumed")
        result = host.try_virsh("start", "guest")
        assert_condition(result.returncode == 0, f"{has_restore=}: {summarize_result(result)}")
    return "the guest started"
