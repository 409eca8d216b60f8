"""An order resets a powered-off, unused desktop now.

The trigger is a host clock that was one hour ahead at the guest's power-off, and is correct again before the order.
"""

import glob

from common import BUILD_DIRECTORY, assert_control, assert_property, wait_until
from libvirt_site import add_host, create_cluster
from stored_clients import kill_agent

OFFSET, VALUE = 4096, 0xA1


def restart_agent(host, arguments):
    kill_agent(host.agent)
    host.agent.arguments[:] = arguments
    host.agent.start()


def run_scenario(host, clock_error_s):
    """Return (whether the order has discarded the write, the command's output)."""
    arguments = list(host.agent.arguments)
    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    restart_agent(host, ["env", f"LD_PRELOAD={BUILD_DIRECTORY}/real_timerfd.so:{library}",
                         f"FAKETIME=+{clock_error_s}", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1", *arguments])
    host.run_virsh("start", "guest")
    host.write_from_qemu(OFFSET, VALUE)
    host.run_virsh("destroy", "guest")
    restart_agent(host, arguments)
    output = host.run_desktop_command("reset", "--label", "B12", "--all-hosts").stdout
    return wait_until(lambda: host.read_bytes(OFFSET, 1)[0] != VALUE, 10, 1), output


def run_check():
    host = add_host(create_cluster())
    host.set_label("B12")
    assert_control(*run_scenario(host, 0))
    is_reset, output = run_scenario(host, 3600)
    assert_property(is_reset, f"a powered-off desktop still has its writes 10 s after the order: {output}")
    return output
