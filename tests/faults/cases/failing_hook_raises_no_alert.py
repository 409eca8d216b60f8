"""A critical alert fires for refused boots, also if the hook fails before it reaches the agent.

The trigger is an invalid configuration file. In the control, the agent refuses the power-on for a failing disk.
"""

from cluster import Cluster
from common import MIB, assert_control, assert_property, wait_until
from fault_file_system import FS_RESIZE, FS_SYNC, FS_WRITE
from refused_power_on_raises_no_alert import ALERT_TIMEOUT_S
from upgrade_hook import CONFIG_PATH, Domain, install_hook
from upgrade_prometheus import enable_metrics, list_alerts, start_prometheus


def run_check():
    cluster = Cluster(1)
    disk = cluster.mount_agent_disk(0)
    install_hook(data_directory=cluster.data_directories["agent", 0])
    addresses = enable_metrics(cluster)
    cluster.publish_image(MIB)
    cluster.start_daemons()
    domain = Domain(cluster, "guest")
    start_prometheus(addresses)
    error = domain.run_power_cycle()
    assert_control(not error and not list_alerts(), f"before the fault, {error=} and alerts={list_alerts()}")

    valid_config = CONFIG_PATH.read_text()
    CONFIG_PATH.write_text("[invalid\n")
    error = domain.run_power_cycle()
    assert_control(error, "a power-on succeeded with an invalid configuration file")
    alerts = wait_until(list_alerts, ALERT_TIMEOUT_S, 1)

    # The control comes last, because its alert lasts for 10 minutes.
    CONFIG_PATH.write_text(valid_config)
    with disk.inject_fault(60, error_mask=FS_WRITE | FS_SYNC | FS_RESIZE):
        assert_control(domain.run_power_cycle(), "a power-on succeeded on the failing disk")
        assert_control(wait_until(list_alerts, ALERT_TIMEOUT_S, 1), "no critical alert for the agent's refusal")
    summary = f"critical {alerts=} within {ALERT_TIMEOUT_S} s of {error=}"
    assert_property(alerts, summary)
    return summary
