"""The metrics, alert rules and dashboard are valid and agree with each other."""

import json
import re
import subprocess
from pathlib import Path

from processes import PROJECT_DIRECTORY, find_unpacked_file

ALERTS_PATH = PROJECT_DIRECTORY / "packaging/monitoring/alerts.yml"
DASHBOARD_PATH = PROJECT_DIRECTORY / "packaging/monitoring/grafana-dashboard.json"


def run_promtool(*arguments, input_text=""):
    promtool = find_unpacked_file("prometheus/usr/bin/promtool")
    return subprocess.run([promtool, *arguments], input=input_text, text=True).returncode


def test_alert_rules_are_valid_and_fire_as_expected():
    assert run_promtool("check", "rules", "--lint-fatal", ALERTS_PATH) == 0
    assert run_promtool("test", "rules", Path(__file__).with_name("alerts_test.yml")) == 0


def test_dashboard_queries_are_valid(directory):
    rules = [
        {"record": f"panel_{panel['id']}_{target['refId']}",
         "expr": target["expr"].replace("$__rate_interval", "1m")}
        for panel in json.loads(DASHBOARD_PATH.read_text())["panels"]
        for target in panel["targets"]
    ]
    path = directory / "queries.json"
    path.write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    assert run_promtool("check", "rules", path) == 0


def test_daemons_export_every_metric_that_rules_dashboard_and_manual_use(cluster):
    cluster.environment["BOOTCACHE_PRELOAD"] = "true"
    cluster.start_hosts(1)
    exported_names = set()
    for daemon in cluster.nodes + cluster.agents:
        text = daemon.fetch_url("/metrics")
        assert run_promtool("check", "metrics", input_text=text) == 0
        exported_names.update(re.findall(r"bootcache_\w+", text))
    for path in [ALERTS_PATH, DASHBOARD_PATH, PROJECT_DIRECTORY / "docs/monitoring.md",
                 PROJECT_DIRECTORY / "src/cli/commands/stats_command.cc"]:
        assert set(re.findall(r"bootcache_\w+", path.read_text())) - exported_names == set(), path
