"""After a host crash, an order applies at the next power-on, and `desktop reset ID` needs no --force."""

from common import MIB, assert_property
from libvirt_site import add_host, create_cluster

OFFSET, VALUE = 4096, 0xA1


def write_and_crash(host):
    host.write_from_qemu(OFFSET, VALUE)
    host.crash_and_restart()


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("exam", b"\x02" * MIB)
    host = add_host(cluster)
    host.set_label("B12")
    host.run_virsh("start", "guest")
    write_and_crash(host)
    host.run_desktop_command("reset", "--label", "B12", "--all-hosts", "--image", "exam")
    host.run_virsh("start", "guest")
    value = host.read_bytes(OFFSET, 1)[0]
    assert_property(value == 2, f"after the order and a power-on, {value=}, expected=2")
    write_and_crash(host)
    reset = host.run_desktop_command("reset", "guest", expected_code=None, variables=host.libvirt.variables)
    value = host.read_bytes(OFFSET, 1)[0]
    assert_property(value == 2, f"after the reset, {value=}, expected=2; stderr={reset.stderr!r}")
    return "the order and the reset applied"
