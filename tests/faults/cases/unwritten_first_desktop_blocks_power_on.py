"""After a host crash, a running guest powers on, also if it had written only its second desktop since a resume.

That write has invalidated the save image. In the control, the guest has written only its first desktop.
"""

from common import assert_control, assert_property
from libvirt_site import create_cluster
from lifecycle_site import add_host, summarize_result
from unwritten_second_desktop_blocks_power_on import SAVE_PATH, start_after_crash


def run_check():
    host = add_host(create_cluster())
    host.add_second_desktop("second")
    start = start_after_crash(host, ["ua-bootcache"])
    assert_control(start.returncode == 0, summarize_result(start))
    start = start_after_crash(host, ["ua-second"])
    if start.returncode != 0:
        restore = host.try_virsh("restore", SAVE_PATH)
        assert_property(restore.returncode == 0,
                        f"start: {summarize_result(start)}; restore: {summarize_result(restore)}")
    return "the guest runs"
