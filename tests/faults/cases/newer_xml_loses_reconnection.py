"""A guest continues after an agent restart, also if its XML was made for a host with a newer libvirt.

The bug needs libvirt before 9.2, which drops <reconnect>. The case drops it itself, so it behaves alike on any release.
"""

import time

from common import MIB, assert_control, assert_property, wait_until
from libvirt_site import create_cluster
from lifecycle_site import add_host

# Reads sector 1 with INT 13h in an endless loop, after storing 1 in the register that read_guest_register reads.
BOOT_SECTOR = bytes.fromhex("b001 e68b b80010 8ec0 31db b80102 b90200 ba8000 cd13 ebf3").ljust(510, b"\0") + b"\x55\xaa"


def run_agent_restart(host, xml):
    """Return the domain's state afterwards, or None if its start was refused."""
    host.define_domain(xml)
    if host.try_virsh("start", "guest").returncode != 0:
        return None
    assert_control(wait_until(host.read_guest_register, 60), "the guest did not boot")
    host.agent.kill()
    time.sleep(3)
    host.agent.start()
    wait_until(lambda: host.get_domain_state() == "running", 10)
    state = host.get_domain_state()
    host.run_virsh("destroy", "guest")
    return state


def run_check():
    host = add_host(create_cluster(BOOT_SECTOR.ljust(MIB, b"\x01")))
    state = run_agent_restart(host, host.make_command_line_xml())
    assert_control(state == "running", f"with XML for libvirt 9.0: {state=}")
    state = run_agent_restart(host, host.make_native_xml())
    assert_property(state in ("running", None), f"after an agent restart: {state=}")
    return "the guest continued, or its start was refused"
