"""An order that finds a guest running applies at its next power-on, and the writes stay until then.

The trigger is an upgrade from release 0.3.0 between the guest's power-off and its next power-on.
"""

import os

from common import assert_control, assert_property
from libvirt_site import add_host, create_cluster

OFFSET, VALUE = 4096, 0xA1


def restart_agent(host, binary):
    host.agent.stop()
    host.agent.arguments[0] = binary
    host.agent.start()


def run_scenario(host, first_binary, has_order):
    """Return whether the write survives a change from `first_binary` to the program under test."""
    # Release 0.3.0 cannot read the new record format. The hook creates the desktop again.
    host.run_desktop_command("delete", "guest")
    restart_agent(host, first_binary)
    host.run_virsh("start", "guest")
    host.write_from_qemu(OFFSET, VALUE)
    if has_order:
        output = host.run_desktop_command("reset", "--label", "B12", "--all-hosts").stdout
        assert_control("at the next power-on" in output, output)
    host.run_virsh("destroy", "guest")
    assert_control(host.get_desktop_info()[0]["overlay_bytes"] > 0, "the write is gone before the upgrade")
    restart_agent(host, os.environ["PRODUCT_BINARY"])
    return host.read_bytes(OFFSET, 1)[0] == VALUE


def run_check():
    host = add_host(create_cluster())
    host.set_label("B12")
    assert_control(run_scenario(host, os.environ["BINARY_0_3"], False), "an upgrade without an order lost the write")
    assert_control(run_scenario(host, os.environ["PRODUCT_BINARY"], True), "a restart lost the write")
    assert_property(run_scenario(host, os.environ["BINARY_0_3"], True),
                    "the upgrade discarded the write, although the order was reported as 'at the next power-on'")
    return "the write survived the upgrade"
