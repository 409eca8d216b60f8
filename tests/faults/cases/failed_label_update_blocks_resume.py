"""A guest resumes from its managed save, also if libvirtd was unreachable when the hook labelled its run.

The domain is defined from a running guest's XML, so it starts with an earlier run's label.
"""

import re
from pathlib import Path

from common import WORK_DIRECTORY, assert_control, assert_property, wait_until
from libvirt_site import create_cluster
from lifecycle_site import add_host, summarize_result

MARKER_PATH = WORK_DIRECTORY / "failed"


def read_boot_id(host):
    return int(re.search(r'boot-id="(\d+)"', host.run_virsh("dumpxml", "guest"))[1])


def run_check():
    host = add_host(create_cluster())
    host.start_clean_guest()
    host.define_domain(host.run_virsh("dumpxml", "guest"))
    host.run_virsh("destroy", "guest")
    wrapper_path = Path(host.libvirt.variables["HOME"]) / "virsh"
    wrapper_path.write_text(f'#!/bin/sh\n[ "$3" = metadata ] || exec /usr/bin/virsh "$@"\ntouch {MARKER_PATH}\nexit 1\n')
    wrapper_path.chmod(0o755)
    host.start_and_write()
    assert_control(wait_until(MARKER_PATH.exists, 30), "the hook did not run virsh")
    wrapper_path.unlink()
    wait_until(lambda: read_boot_id(host) == host.get_desktop_info()[0]["boot_id"], 20)
    host.run_virsh("managedsave", "guest")
    start = host.try_virsh("start", "guest")
    assert_property(start.returncode == 0 and host.has_write(), summarize_result(start))
    return "the guest resumed"
