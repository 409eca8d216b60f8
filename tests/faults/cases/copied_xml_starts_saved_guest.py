"""A saved guest does not start on a clean disk on another host that has a copy of its XML."""

from common import assert_control, assert_property
from libvirt_site import add_host, create_cluster


def run_check():
    cluster = create_cluster()
    source, destination = add_host(cluster), add_host(cluster)
    destination.remove_guest()
    source.start_and_write()
    source.run_virsh("managedsave", "guest")
    destination.adopt_domain(source)
    start = destination.try_virsh("start", "guest")
    assert_control(source.has_write(), "the source lost the saved guest's write")
    assert_property(start.returncode != 0, "the saved guest started on a clean disk")
    return "the start was refused"
