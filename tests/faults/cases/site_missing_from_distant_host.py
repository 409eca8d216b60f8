"""`diagnose` warns about a host 20 ms away that has no site, and stops once it has one."""

import json

from common import assert_property
from history_cluster import RecordedCluster
from history_network import LossyNetwork


def find_warning(cluster):
    output = cluster.run_command("diagnose", "--all-hosts", "--json", check=False).stdout
    return next((check["detail"] for check in json.loads(output)["checks"] if check["name"] == "sites"), "")


def run_check():
    with LossyNetwork("link", 0.02, 0) as network, RecordedCluster("sites", 0, 1, network=network) as cluster:
        cluster.add_host(1, ["node"])
        cluster.start_daemon("node", 1)
        cluster.start_daemons()
        warning = find_warning(cluster)
        assert_property("(host1)" in warning and "--site" in warning, f"{warning=}")
        cluster.run_command("host", "add", "host1", "--site", "north")
        assert_property(not find_warning(cluster), "the warning stays")
        return warning
