"""The packaged units, and the exit codes on which their restart policy depends."""

import configparser

import pytest

from local_cluster import BOOTCACHE
from processes import PROJECT_DIRECTORY


@pytest.mark.parametrize("role", ["agent", "node"])
def test_daemon_is_restarted_without_a_start_limit(role):
    template = (PROJECT_DIRECTORY / f"packaging/systemd/bootcache-{role}.service.in").read_text()
    unit = configparser.ConfigParser(interpolation=None)
    unit.read_string(template.replace("@sandbox@", ""))
    assert unit["Service"]["Restart"] == "always"
    assert unit["Unit"].get("StartLimitIntervalSec") == "0"


@pytest.mark.release_only
@pytest.mark.parametrize("file_name", ["cluster.key", "bootcache.toml"])
def test_io_error_at_startup_has_an_exit_code_that_is_restarted(cluster, file_name):
    config_path = cluster.directory / "bootcache.toml"
    config_path.touch()
    process = cluster.spawn_process("agent", [
        "strace", "--follow-forks", "--trace-path", cluster.directory / file_name,
        "--inject=openat:error=EIO", BOOTCACHE, "agent", "--config", config_path,
    ])
    assert process.wait_for_exit() == 1
    assert f"{file_name}': Input/output error" in process.read_log()
