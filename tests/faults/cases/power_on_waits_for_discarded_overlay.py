"""After a host's restart, a power-on does not wait until the agent has read the overlay that it discards.

The agent's count of bytes read stands for that wait. A tool must still get the writes, and `desktop list` their size.
"""

import re
from pathlib import Path

from common import MIB, assert_control, assert_property
from libvirt_site import add_host, connect_nbd, create_cluster

WRITTEN_MIB = 32


def count_read_mib(host):
    return int(re.search(r"rchar: (\d+)", Path(f"/proc/{host.agent.pid}/io").read_text())[1]) // MIB


def write_and_restart_host(host, is_guest_running):
    with connect_nbd(host.uri) as disk:
        for index in range(WRITTEN_MIB):
            disk.pwrite(b"\x02" * MIB, (index + 1) * MIB)
        disk.flush()
    if not is_guest_running:
        host.run_virsh("destroy", "guest")
    host.crash_and_restart()


def run_check():
    host = add_host(create_cluster(b"\x01" * MIB + bytes(WRITTEN_MIB * MIB)))
    host.run_virsh("start", "guest")
    write_and_restart_host(host, is_guest_running=False)
    assert_control(host.read_bytes(MIB, 1)[0] == 2, "a tool lacks the last guest's write")
    assert_control(count_read_mib(host) >= WRITTEN_MIB, "the count of bytes read omits the recovery")
    host.run_virsh("start", "guest")
    for is_guest_running in (False, True):
        write_and_restart_host(host, is_guest_running)
        overlay_mib = host.get_desktop_info()[0]["overlay_bytes"] // MIB
        host.run_virsh("start", "guest")
        read_mib = count_read_mib(host)
        summary = f"{is_guest_running=}: {overlay_mib=} {read_mib=}"
        assert_property(read_mib < WRITTEN_MIB and overlay_mib >= WRITTEN_MIB, summary)
        assert_control(host.read_bytes(MIB, 1)[0] == 0, "the power-on kept a write")
    return summary
