"""After a host crash, a managed save does not resume if the guest continued after it and wrote.

libvirt continues a guest if its daemon crashes between logging the save and ending QEMU. The case builds that state from
a snapshot's memory and a line in the log. The control lacks that line. The hook's monitor is disabled, because one that
sees the snapshot gives the run a new label, and the image is then refused for that reason.
"""

import time

from common import assert_control, assert_property
from libvirt_site import create_cluster
from lifecycle_site import add_host, summarize_result
from rotated_log_hides_unreported_save import LOG_PATH


def run_check():
    host = add_host(create_cluster())
    host.disable_monitors()
    for is_logged, assert_condition in ((False, assert_control), (True, assert_property)):
        host.start_clean_guest()
        host.write_from_qemu(4096, 0xA1)
        host.run_virsh("snapshot-create-as", "guest", "--no-metadata", "--memspec",
                       f"file={host.get_managed_save_path()}")
        if is_logged:
            with LOG_PATH.open("a") as log:
                log.write(time.strftime("%F %T.000+0000: shutting down, reason=saved\n", time.gmtime()))
        host.restart_libvirtd()
        host.write_from_qemu(4096, 0xB2)
        host.crash_and_restart()
        start = host.try_virsh("start", "guest")
        assert_condition("did not end with this save" in start.stderr, f"{is_logged=}: {summarize_result(start)}")
    return "the outdated image was refused"
