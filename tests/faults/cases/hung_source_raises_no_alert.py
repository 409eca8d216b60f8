"""A critical alert is raised while a guest waits for a hung --no-copy source, and ends with the hang."""

from cluster import Cluster
from common import assert_control, assert_property, wait_until
from fault_file_system import FS_READ, FaultFileSystem
from nbd_client import Client
from readpath_support import publish_random_image, read_blocks, send_block_reads
from upgrade_prometheus import enable_metrics, list_alerts, start_prometheus

ALERT_TIMEOUT_S = 25


def run_check():
    cluster = Cluster(1, has_prefetch=False)
    addresses = enable_metrics(cluster)
    external = FaultFileSystem("external")
    publish_random_image(cluster, "image", 128, "--no-copy", source=external.get_directory() / "snapshot")
    cluster.start_daemons()
    start_prometheus(addresses)
    client = Client(cluster.create_desktop(0, "desktop"))
    assert_control(read_blocks(client, "image", [0], 20) == 1, "no reply without the hang")
    assert_control(wait_until(lambda: not list_alerts(), ALERT_TIMEOUT_S, 1), "an alert is active without the hang")
    with external.inject_fault(60, hang_mask=FS_READ):
        send_block_reads(client, [100])
        alerts = wait_until(list_alerts, ALERT_TIMEOUT_S, 1)
    assert_property(alerts, f"no critical alert was pending or firing within {ALERT_TIMEOUT_S} s")
    assert_property(wait_until(lambda: not list_alerts(), ALERT_TIMEOUT_S, 1), f"{alerts=} outlasted the hang")
    return f"{alerts=}"
