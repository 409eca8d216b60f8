"""The metrics, alert rules and dashboard are valid and agree with each other."""

import json
import re
import subprocess
from pathlib import Path

from local_cluster import MIB, connect_nbd, make_image_bytes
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


def test_boot_metrics_by_label_and_image_are_escaped_and_bounded(cluster):
    cluster.publish_image("campus", make_image_bytes(MIB))
    cluster.start_hosts(1)
    labels = ['a"} 1 \\ ü', "B12", "B12", *[f"room {index}" for index in range(65)]]
    desktop_ids = [f"d{index}" for index in range(len(labels))]
    for desktop_id, label in zip(desktop_ids, labels):
        with connect_nbd(cluster.create_desktop(desktop_id, "campus", "--label", label)) as disk:
            disk.pread(512, 0)
    cluster.run_desktop_command("reset", *desktop_ids)

    agent = cluster.agents[0]
    text = agent.fetch_url("/metrics")
    assert run_promtool("check", "metrics", input_text=text) == 0
    for name in ["bootcache_agent_lab_boots_total",
                 "bootcache_agent_lab_boot_duration_seconds_count"]:
        assert text.count(f"\n{name}{{") == 65
        assert agent.get_metric(name, label=r'a\"} 1 \\ ü', image="campus") == 1
        assert agent.get_metric(name, label="B12", image="campus") == 2
        assert agent.get_metric(name, label="", image="") == 3
    cluster.run_command("status")


def test_prometheus_accepts_the_service_discovery_file(cluster):
    cluster.run_command("host", "add", "hv01", "--node", "127.0.0.1:1", "--agent", "127.0.0.1:2")
    cluster.run_command("host", "add", "hv02", "--agent", "[::1]:2")
    cluster.run_command("host", "drain", "hv01")

    text = cluster.run_command("host", "targets", "--agent-port", 9000).stdout

    assert json.loads(text) == [
        {"targets": [target],
         "labels": {"host": host, "role": role, "__meta_host_state": state}}
        for target, host, role, state in [("127.0.0.1:9710", "hv01", "node", "drained"),
                                          ("127.0.0.1:9000", "hv01", "agent", "drained"),
                                          ("[::1]:9000", "hv02", "agent", "active")]]
    (cluster.directory / "targets.json").write_text(text)
    config_path = cluster.directory / "prometheus.yml"
    config_path.write_text(json.dumps({"scrape_configs": [
        {"job_name": "bootcache", "file_sd_configs": [{"files": ["targets.json"]}]}]}))
    assert run_promtool("check", "config", config_path) == 0
    result = cluster.run_command("host", "targets", "--node-port", 65536, expected_code=2)
    assert "65535" in result.stderr
