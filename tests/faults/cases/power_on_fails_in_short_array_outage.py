"""While no host can read the catalog, a new boot waits, and it completes once the array answers.

A libvirt power-on must therefore outlast an array pause of 15 s, such as a controller failover.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from common import assert_control, assert_property
from libvirt_site import create_cluster
from lifecycle_site import add_host, summarize_result

SHORT_PAUSE_S, LONG_PAUSE_S = 4, 15


def start_during_pause(host, array, pause_s):
    array.pause()
    with ThreadPoolExecutor() as executor:
        start = executor.submit(host.try_virsh, "start", "guest")
        time.sleep(pause_s)
        array.resume()
    host.try_virsh("destroy", "guest")
    return start.result().returncode == 0, f"virsh start with pause_s={pause_s}: {summarize_result(start.result())}"


def run_check():
    cluster = create_cluster()
    array = cluster.start_array()
    host = add_host(cluster)
    host.define_domain(host.make_command_line_xml())
    assert_control(*start_during_pause(host, array, SHORT_PAUSE_S))
    has_started, summary = start_during_pause(host, array, LONG_PAUSE_S)
    assert_property(has_started, summary)
    return summary
