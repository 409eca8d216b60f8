"""An image whose GPT has 4,096-byte sectors gets a disk with those sectors.

docs/operations.md says to run `desktop config` again before a desktop boots a version with another sector size.
This also holds if a lab's order has assigned that version while the guest is running.
"""

from common import MIB, assert_control, assert_property
from libvirt_site import add_host, create_cluster

GPT_SIGNATURE = b"EFI PART"


def make_image(sector_size):
    return (bytes(510) + b"\x55\xaa").ljust(sector_size, b"\0") + GPT_SIGNATURE.ljust(MIB - sector_size, b"\0")


def boot_assigned_image(host, is_running):
    """Return whether the guest that boots the assigned image has 4,096-byte sectors."""
    host.run_desktop_command("reset", "guest", "--image", "base")
    host.define_domain(host.xml)
    host.run_virsh("start", "guest")
    if not is_running:
        host.run_virsh("destroy", "guest")
    host.run_desktop_command("reset", "--label", "lab", "--all-hosts", "--image", "large-sectors")
    host.define_domain(host.attach_desktop("guest", host.run_virsh("dumpxml", "--inactive", "guest")))
    host.try_virsh("destroy", "guest")
    host.run_virsh("start", "guest")
    assert_control(host.read_bytes(4096, 8) == GPT_SIGNATURE, "the guest did not boot the assigned image")
    xml = host.run_virsh("dumpxml", "guest")
    host.run_virsh("destroy", "guest")
    return "logical_block_size='4096'" in xml


def run_check():
    host = add_host(create_cluster(make_image(512)))
    host.cluster.publish_image("large-sectors", make_image(4096))
    host.set_label("lab")
    assert_control(boot_assigned_image(host, is_running=False), "a guest that was off got 512-byte sectors")
    assert_property(boot_assigned_image(host, is_running=True),
                    "after an order and 'desktop config', an image with 4,096-byte sectors booted with 512-byte ones")
    return "the disk has 4,096-byte sectors"
