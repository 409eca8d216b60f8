"""After libvirtd restarts, a running guest has exactly one monitor, also if it started without one."""

from common import assert_control, assert_property, wait_until
from libvirt_site import create_cluster
from lifecycle_site import add_host


def run_check():
    host = add_host(create_cluster())
    wrapper_path = host.disable_monitors()
    host.start_and_write()
    host.wait_for_run_metadata()
    assert_control(not host.find_pids("bootcache"), "the guest has a monitor")
    wrapper_path.unlink()
    for _ in range(2):
        host.restart_libvirtd()
        host.run_virsh("set-lifecycle-action", "guest", "poweroff", "restart", "--live")
        assert_property(wait_until(lambda: "<on_poweroff>destroy" in host.run_virsh("dumpxml", "guest"), 30),
                        "on_poweroff was not reverted")
        assert_property(wait_until(lambda: len(host.find_pids("bootcache")) == 1, 30), "expected one monitor process")
    return "the guest got one monitor"
