"""A domain's first power-on on a host succeeds beside a silent host."""

import signal

from common import assert_property
from libvirt_site import add_host, create_cluster
from lifecycle_site import summarize_result


def run_check():
    cluster = create_cluster()
    source, destination = add_host(cluster), add_host(cluster)
    destination.remove_guest()
    destination.adopt_domain(source)
    source.agent.send_signal(signal.SIGSTOP)
    start = destination.try_virsh("start", "guest")
    source.agent.send_signal(signal.SIGCONT)
    assert_property(start.returncode == 0, summarize_result(start))
    return "the guest started"
