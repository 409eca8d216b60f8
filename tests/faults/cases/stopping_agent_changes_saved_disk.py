"""A saved guest's disk is read-only, also if the agent is stopping while a `desktop delete` waits for that guest."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from common import assert_control, assert_property, run_program
from libvirt_site import create_cluster
from lifecycle_site import add_host

OFFSET, GUEST_VALUE, TOOL_VALUE = 4096, 0xA1, 0xB2


def resumes_on_changed_disk(host, stops_agent):
    host.start_clean_guest()
    host.write_from_qemu(OFFSET, GUEST_VALUE)

    def save_and_write():
        host.run_virsh("managedsave", "guest")
        run_program("qemu-io", "-f", "raw", "-c", f"write -P {TOOL_VALUE} {OFFSET} 512", host.uri, check=False)

    with ThreadPoolExecutor() as executor:
        executor.submit(host.try_desktop_command, "delete", "guest")
        time.sleep(0.3)
        if stops_agent:
            host.agent.send_signal(signal.SIGTERM)
        save = executor.submit(save_and_write)
        if stops_agent:
            host.agent.wait_for_exit()
            host.agent.start()
        save.result()
    return host.try_virsh("start", "guest").returncode == 0 and host.read_bytes(OFFSET, 1)[0] != GUEST_VALUE


def run_check():
    host = add_host(create_cluster())
    assert_control(not resumes_on_changed_disk(host, stops_agent=False), "the disk changed without the agent's stop")
    assert_property(not resumes_on_changed_disk(host, stops_agent=True),
                    "a tool wrote after 'virsh managedsave' had returned, and the guest resumed on that disk")
    return "the saved disk did not change"
