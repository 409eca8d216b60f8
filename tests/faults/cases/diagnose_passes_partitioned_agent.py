"""`diagnose --all-hosts` exits 0 only if every host could boot at full speed.

One node drops the agent's packets, while the command reaches all daemons. The controls are runs before and after that.
"""

from common import assert_control, assert_property, wait_until
from history_cluster import RecordedCluster
from history_network import BridgedNetwork


def run_diagnosis(cluster):
    return cluster.run_command("diagnose", "--all-hosts", "--min-free-space", "1MiB", check=False)


def assert_diagnosis_passes(cluster):
    has_passed = wait_until(lambda: run_diagnosis(cluster).returncode == 0, 40)
    assert_control(has_passed, f"without the partition: {run_diagnosis(cluster).stdout}")


def run_check():
    network = BridgedNetwork()
    with RecordedCluster("cluster", node_count=2, agent_count=1, network=network) as cluster:
        cluster.publish_image(1 << 20)
        cluster.start_daemons()
        assert_diagnosis_passes(cluster)
        network.drop_packets("partition", [("agent", 0)], [("node", 1)])
        result = run_diagnosis(cluster)
        network.restore_packets("partition", [("node", 1)])
        assert_diagnosis_passes(cluster)
    message = f"during the partition: exit_code={result.returncode} {result.stdout}"
    assert_property(result.returncode == 1 and "host1" in result.stdout, message)
    return message
