"""A libvirt power-on waits throughout an array pause of three minutes, and then completes."""

from common import assert_control, assert_property, wait_until
from libvirt_site import create_cluster
from lifecycle_site import add_host
from power_on_fails_in_short_array_outage import SHORT_PAUSE_S, start_during_pause

LONG_PAUSE_S = 180


def run_check():
    cluster = create_cluster()
    array = cluster.start_array()
    host = add_host(cluster)
    host.define_domain(host.make_command_line_xml())
    assert_control(*start_during_pause(host, array, SHORT_PAUSE_S))
    array.pause()
    start = host.spawn_virsh("start", "guest")
    wait_until(lambda: "error:" in start.read_log(), LONG_PAUSE_S, 1)
    array.resume()
    start.wait_for_exit()
    assert_property(host.get_domain_state() == "running", f"virsh start failed: {start.read_log()[-200:]}")
    return "the power-on outlasted the pause"
