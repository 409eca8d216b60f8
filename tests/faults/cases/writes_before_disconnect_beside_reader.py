"""The writes that precede NBD_CMD_DISC take effect, also while the desktop has another, idle connection."""

from cluster import Cluster
from common import MIB, assert_control, assert_property
from nbd_client import Client
from writes_before_disconnect import WRITE_COUNT, count_applied_writes


def run_check():
    cluster = Cluster(1)
    cluster.publish_image(MIB)
    cluster.start_daemons()
    applied_count = count_applied_writes(cluster, "exclusive", is_closed_early=True)
    assert_control(applied_count == WRITE_COUNT, f"with one connection: {applied_count} of {WRITE_COUNT} writes applied")
    idle_client = Client(cluster.create_desktop(0, "shared"))
    applied_count = count_applied_writes(cluster, "shared", is_closed_early=True)
    idle_client.close()
    summary = f"beside an idle connection: {applied_count} of {WRITE_COUNT} writes applied"
    assert_property(applied_count == WRITE_COUNT, summary)
    return summary
