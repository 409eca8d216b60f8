"""A stopping agent completes its final flush, also if the disk stalls for longer than the default shutdown timeout."""

import signal

from cluster import Cluster
from common import assert_control, assert_property
from fault_file_system import FS_ALL
from nbd_client import Client
from overlay_desktops import PAYLOAD, start_cluster


def stop_during_stall(cluster, disk, desktop, stall_duration_s):
    client = Client(cluster.create_desktop(0, desktop))
    assert_control(client.write_bytes(0, PAYLOAD) == 0, "a write failed without a fault")
    agent = cluster.processes["agent", 0]
    with disk.inject_fault(stall_duration_s, hang_mask=FS_ALL):
        agent.send_signal(signal.SIGTERM)
        return agent.wait(60)


def run_check():
    cluster = Cluster(1)
    disk = cluster.mount_agent_disk(0)
    start_cluster(cluster)
    exit_code = stop_during_stall(cluster, disk, "short", 1)
    assert_control(exit_code == 0, f"with a stall of 1 s, {exit_code=}")
    cluster.start_daemon("agent", 0)
    cluster.wait_until_ready()
    exit_code = stop_during_stall(cluster, disk, "long", 18)
    summary = f"with a stall of 18 s, {exit_code=}"
    assert_property(exit_code == 0, summary)
    return summary
