"""`boot report`."""

import json
import os
import subprocess
import sys
from datetime import datetime, timezone

import pytest

from local_cluster import make_image_bytes

PERIOD = ["--since", "2026-03-10 07:50", "--until", "2026-03-10 08:05"]
# A client that shares one core with three busy threads of its own, which release Python's lock.
STARVED_CLIENT = """
import hashlib, nbd, sys, threading, time
for _ in range(3):
    arguments = ("sha1", b"", b"", 10**9)
    threading.Thread(target=hashlib.pbkdf2_hmac, args=arguments, daemon=True).start()
disk = nbd.NBD()
disk.connect_uri(sys.argv[1])
disk.pwrite(bytes(4096), 0)
end_time = time.monotonic() + 4.5
while time.monotonic() < end_time:
    disk.pread(4096, 4096)
    time.sleep(0.2)
"""


def make_boot(label, duration, day=10, hour=7, **fields):
    start_time = datetime(2026, 3, day, hour, 55, tzinfo=timezone.utc).timestamp()
    return {"desktop": "pc", "host": "host1", "label": label, "image": "campus", "version": day,
            "start_time": start_time, "duration_seconds": duration, **fields}


@pytest.fixture
def site(cluster):
    array_wait = {"read_wait_seconds": 40, "sources": {"array": {"wait_seconds": 40}}}
    boots = [
        *(make_boot("fast", duration, write_wait_seconds=0.01) for duration in range(1, 101)),
        make_boot("fast", 500, state="failed"),
        make_boot("fast", 7, day=9),
        make_boot("fast", 900, day=9, hour=9),
        make_boot("fast", 900, hour=6),
        make_boot("starved", 55, write_wait_seconds=0.01, cpu_wait_seconds=25),
        *(make_boot("cold", 12) for _ in range(9)),
        make_boot("cold", 50, **array_wait),
        make_boot("closed", 20, day=9),
    ]
    cluster.environment["TZ"] = "UTC"
    cluster.start_hosts()
    agent = cluster.agents[0]
    agent.stop()
    lines = (json.dumps({"boot_id": index + 1, **boot}) for index, boot in enumerate(boots))
    (agent.storage_directory / "boots.v1.jsonl").write_text("\n".join(lines))
    agent.start()
    return cluster


def fetch_report(cluster, key, *options):
    rows = cluster.run_json_command("boot", "report", "--by", key, *options)
    return {row[key]: row for row in rows}


def test_report_has_percentiles_the_previous_day_and_the_cause(site):
    report = fetch_report(site, "label", *PERIOD)
    fields = ("boot_count", "failed_count", "p50_seconds", "p90_seconds", "p99_seconds")
    assert [report["fast"][field] for field in fields] == [100, 1, 50, 90, 99]
    assert [report["fast"]["previous_day"][field] for field in fields] == [1, 0, 7, 7, 7]
    assert [report["closed"][field] for field in fields] == [0, 0, None, None, None]
    causes = {label: (row["cause"], row["is_delayed_by_storage"]) for label, row in report.items()}
    assert causes == {"fast": ("not_storage", False), "starved": ("guest_cpu", False),
                      "cold": ("array", True), "closed": ("", False)}

    assert list(fetch_report(site, "host", *PERIOD)) == ["host1"]
    assert list(fetch_report(site, "version", *PERIOD)) == ["campus@10", "campus@9"]
    whole_day = fetch_report(site, "label", "--label", "fast", *PERIOD[2:])
    assert [row["boot_count"] for row in whole_day.values()] == [101]
    table = site.run_command("boot", "report", *PERIOD).stdout
    assert table.splitlines()[2].split() == (
        "cold 10 0 12.00s 12.00s 50.00s 0 - - 40.00s 0.00s array".split())
    site.run_command("boot", "report", "--since", PERIOD[3], "--until", PERIOD[1], expected_code=2)


def test_period_of_thousands_of_years_has_every_boot(site):
    period = ["--label", "cold", "--since", "0001-01-01", "--until", "9999-12-31"]
    assert fetch_report(site, "label", *period)["cold"]["boot_count"] == 10
    assert len(site.run_json_command("boot", "list", *period)) == 10


def test_list_blames_no_source_for_a_negligible_wait(site):
    table = site.run_command("boot", "list", "--since", PERIOD[1]).stdout
    assert not any(line.endswith(" writes") for line in table.splitlines() if " 55.00s " in line)
    assert " guest_cpu\n" in table and " none\n" in table


def test_client_that_lacks_cpu_time_is_the_cause(cluster):
    cluster.publish_image("campus", make_image_bytes())
    cluster.start_hosts()
    uri = cluster.create_desktop("pc", "campus", "--label", "B12")
    core = str(min(os.sched_getaffinity(0)))
    subprocess.run(["taskset", "-c", core, sys.executable, "-c", STARVED_CLIENT, uri], check=True)

    assert fetch_report(cluster, "label", "--since", "1h")["B12"]["cause"] == "guest_cpu"
