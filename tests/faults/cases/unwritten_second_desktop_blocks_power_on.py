"""After a host crash, a guest that was running powers on, also if it had not written its second desktop since a resume.

The guest has written its first desktop, so its save image can no longer be restored.
"""

from common import WORK_DIRECTORY, assert_control, assert_property
from libvirt_site import create_cluster
from lifecycle_site import add_host, summarize_result

SAVE_PATH = WORK_DIRECTORY / "guest.save"


def start_after_crash(host, written_aliases):
    host.start_clean_guest("second")
    host.run_virsh("save", "guest", SAVE_PATH)
    host.run_virsh("restore", SAVE_PATH)
    for alias in written_aliases:
        host.write_to_device(alias, 4096, 0xA1)
    host.crash_and_restart()
    return host.try_virsh("start", "guest")


def run_check():
    host = add_host(create_cluster())
    host.add_second_desktop("second")
    result = start_after_crash(host, ["ua-bootcache", "ua-second"])
    assert_control(result.returncode == 0, summarize_result(result))
    result = start_after_crash(host, ["ua-bootcache"])
    assert_property(result.returncode == 0, summarize_result(result))
    return "the guest powered on"
