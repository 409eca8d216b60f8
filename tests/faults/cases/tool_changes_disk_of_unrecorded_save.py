"""A saved guest's disk is read-only, also if the data disk failed every write during the save.

The disk works again after an agent restart or a host reboot, and a tool writes before the resume. The control has no fault.
"""

import contextlib

from common import assert_control, assert_property, run_program
from fault_file_system import FS_WRITE
from order_discards_guest_saved_on_failed_disk import OFFSET, VALUE, create_host, save_and_restart_agent

TOOL_VALUE = 0xB2


def resume_after_tool_write(host, fault, reboots_host):
    save_and_restart_agent(host, fault, reboots_host)
    run_program("qemu-io", "-f", "raw", "-c", f"write -P {TOOL_VALUE} {OFFSET} 512", host.uri, check=False)
    host.run_virsh("start", "guest")
    value = host.read_bytes(OFFSET, 1)[0]
    host.run_virsh("destroy", "guest")
    return value


def run_check():
    host, disk = create_host()
    assert_control(resume_after_tool_write(host, contextlib.nullcontext(), True) == VALUE, "without a fault, the disk changed")
    values = [resume_after_tool_write(host, disk.inject_fault(error_mask=FS_WRITE), reboots_host)
              for reboots_host in (False, True)]
    summary = f"the resumed guest read {values} after an agent restart and after a host reboot; expected {VALUE}"
    assert_property(values == [VALUE, VALUE], summary)
    return summary
