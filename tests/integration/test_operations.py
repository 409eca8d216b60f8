"""`status`, `stats`, `diagnose`, `config check`, and maintenance while desktops run."""

import contextlib
import json
import shutil
import subprocess

import pytest

from local_cluster import BLOCK_SIZE, BOOTCACHE, MIB, connect_nbd, make_image_bytes
from processes import BINARY_DIRECTORY, wait_until


def test_status_names_a_failed_daemon_unless_its_host_is_drained(cluster):
    cluster.start_hosts(2)
    assert cluster.run_json_command("status")["ready"]
    cluster.nodes[1].kill()
    result = cluster.run_command("status", expected_code=1)
    assert result.stdout.count("ready") == 3 and "node of host2" in result.stderr
    cluster.run_command("host", "drain", "host2")
    assert "down,drained" in cluster.run_command("status").stdout


def test_status_detects_a_wrong_key_and_a_wrong_address(cluster):
    cluster.start_hosts(1, roles=["node"])
    other_key = cluster.directory / "other.key"
    cluster.run_command("cluster", "init", "--array-reads-per-second", 1, "--key-file", other_key,
                        "--repository", cluster.directory / "other")
    assert "key" in cluster.run_command("status", "--key-file", other_key, expected_code=1).stderr

    cluster.run_command("host", "remove", "host1")
    cluster.run_command("host", "add", "renamed", "--node", cluster.nodes[0].port.address)
    assert "node host1 of cluster" in cluster.run_command("status", expected_code=1).stderr


def test_stats_reports_rates_and_unreachable_daemons(cluster):
    cluster.start_hosts(1)
    cluster.publish_image("base", make_image_bytes())
    stats = cluster.spawn_process("stats", [BOOTCACHE, "stats", "--json", "--interval", "50ms"])

    def wait_for_field(name):
        stats.wait_while_running(
            lambda: any(json.loads(line)[name] for line in stats.read_log().split("\n")[:-1]), name
        )

    with connect_nbd(cluster.create_desktop("desktop", "base")) as disk:
        wait_for_field("connected_desktops")
        disk.pread(4 * MIB, 0)
        for name in ["read_bytes_per_second", "node_bytes_per_second", "array_reads_per_second"]:
            wait_for_field(name)
    cluster.nodes[0].kill()
    wait_for_field("unreachable_daemons")
    table = cluster.run_command("stats", "--host", "host1", "--count", 2, "--interval", "10ms")
    assert [line.split()[0] for line in table.stdout.splitlines()] == ["DOWN", "1", "1"]


def find_problems(cluster, *options):
    result = cluster.run_command("diagnose", "--name", "host1", "--min-free-space", 0, "--json",
                                 "--qemu-user", "root", *options, expected_code=None)
    checks = json.loads(result.stdout)["checks"]
    problems = {check["name"]: check["detail"] for check in checks if not check["ok"]}
    assert result.returncode == (1 if problems else 0)
    assert cluster.key_file.read_text().split()[-1] not in result.stdout
    return problems


def test_diagnose_reports_each_problem_with_its_correction(cluster):
    cluster.start_hosts(1)
    cluster.publish_image("base", make_image_bytes())
    cluster.create_desktop("desktop", "base")
    assert find_problems(cluster) == {}
    assert "host add other" in find_problems(cluster, "--name", "other")["registration"]
    assert "--disk" in find_problems(cluster, "--min-free-space", "100000TiB")["space"]
    assert "cluster init" in find_problems(cluster, "--repository", cluster.directory)["repository"]
    assert "chmod o+x" in find_problems(cluster, "--qemu-user", "nobody")["sockets"]
    cluster.directory.chmod(0o711)
    assert "--socket-group" in find_problems(cluster, "--qemu-user", "nobody")["sockets"]

    cluster.key_file.chmod(0o644)
    next(cluster.repository.glob("*.raw")).unlink()
    cluster.agents[0].kill()
    assert find_problems(cluster).keys() == {"key", "images", "peers", "desktops"}


def test_config_check_prints_sources_and_validates_every_table(cluster):
    path = cluster.directory / "site.toml"
    path.write_text('memory = "1GiB"\n[node]\ndisk = 0\n')
    entries = cluster.run_json_command("config", "check", "node", "--config", path,
                                       variables={"BOOTCACHE_THREADS": "3"})
    settings = {entry["option"]: (entry["value"], entry["source"]) for entry in entries}
    assert settings["memory"] == ("1.0 GiB", f"{path}:1: memory")
    assert settings["threads"] == ("3", "BOOTCACHE_THREADS")
    assert settings["log-level"] == ("info", "default")

    path.write_text('[stats]\ninterval = "soon"\n')
    result = cluster.run_command("config", "check", "--config", path, expected_code=2,
                                 variables={"BOOTCACHE_MEMROY": "1"})
    assert f"{path}:2: stats.interval" in result.stderr and "BOOTCACHE_MEMROY" in result.stderr


class ReconnectingClient:
    """qemu-io on a desktop whose image is IMAGE. It reconnects as QEMU does."""

    IMAGE = b"".join(bytes([index]) * BLOCK_SIZE for index in range(256))

    def __init__(self, cluster, agent):
        cluster.create_desktop("desktop", "base", agent=agent)
        config = cluster.run_desktop_command("config", "desktop", "--format", "qemu", agent=agent)
        self._process = subprocess.Popen(
            ["timeout", "600", "qemu-io", "--cache", "writeback", "--image-opts",
             config.stdout.splitlines()[1]],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1,
        )
        self._block_count = 0

    def _run_request(self, operation, pattern, block_index):
        self._process.stdin.write(f"{operation} -P {pattern} {block_index * BLOCK_SIZE} 4096\n")
        while "ops/sec" not in (line := self._process.stdout.readline()):
            assert line and "failed" not in line

    def verify_disk(self):
        """Read a new block of the image, overwrite it, and check every write so far."""
        self._block_count += 1
        self._run_request("read", self._block_count, self._block_count)
        self._run_request("write", 255, self._block_count)
        for block_index in range(1, self._block_count + 1):
            self._run_request("read", 255, block_index)

    def close(self):
        self._process.terminate()
        self._process.communicate()


@pytest.mark.tmpfs
def test_rolling_restart_is_invisible_to_running_desktops(cluster):
    cluster.start_hosts(2, agent_options=["--no-readahead", "--no-boot-profiles"])
    cluster.publish_image("base", ReconnectingClient.IMAGE)
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(contextlib.closing(ReconnectingClient(cluster, agent)))
                   for agent in cluster.agents]

        def verify_disks():
            for client in clients:
                client.verify_disk()

        verify_disks()
        cluster.publish_image("base", make_image_bytes())
        for node, agent in zip(cluster.nodes, cluster.agents):
            cluster.run_command("host", "drain", node.name, "--wait")
            assert node.stop() == 0
            verify_disks()
            assert agent.stop() == 0
            node.start()
            agent.start()
            cluster.run_command("host", "resume", node.name)
            cluster.run_command("status")
            verify_disks()


def test_key_rotation_never_splits_the_cluster(cluster):
    key_copies = [cluster.directory / f"copy-{index}.key" for index in range(2)]
    for path in key_copies:
        shutil.copy(cluster.key_file, path)
        cluster.start_hosts(1, node_options=["--key-file", path],
                            agent_options=["--key-file", path])

    def distribute_key_file():
        for path in key_copies:
            shutil.copy(cluster.key_file, path)
            for key_file in [cluster.key_file, *key_copies]:
                cluster.run_command("status", "--key-file", key_file)

    def count_daemons_by_key():
        keys = cluster.run_json_command("key", "list")
        return {key["state"]: key["daemon_count"] for key in keys}

    old_key_file = shutil.copy(cluster.key_file, cluster.directory / "old.key")
    cluster.run_command("key", "rotate")
    assert count_daemons_by_key() == {"current": 0, "old": 4}
    assert "host2 node" in cluster.run_command("key", "prune", expected_code=1).stderr
    distribute_key_file()
    wait_until(lambda: count_daemons_by_key() == {"current": 4, "old": 4})
    cluster.run_command("key", "prune")
    distribute_key_file()
    wait_until(lambda: count_daemons_by_key() == {"current": 4})
    cluster.run_command("status", "--key-file", old_key_file, expected_code=1)


def test_installed_manual_page_completion_and_example_config_work(cluster):
    prefix = cluster.directory / "prefix"
    subprocess.check_call(["cmake", "--install", BINARY_DIRECTORY.parent, "--prefix", prefix])
    assert r"\-\-overlay\-limit" in (prefix / "share/man/man1/bootcache.1").read_text()
    assert r"\-\-workload" in (prefix / "share/man/man1/bootcache-bench.1").read_text()

    script = """source "$0"; COMP_WORDS=(bootcache "$@"); COMP_CWORD=$#
                _complete_bootcache bootcache "${@: -1}"; echo "${COMPREPLY[@]}" """
    completion = prefix / "share/bash-completion/completions/bootcache"
    for words, expected in [("ima", "image"), ("image pub", "publish"), ("node --mem", "--memory")]:
        output = subprocess.check_output(["bash", "-c", script, completion, *words.split()])
        assert output.decode().strip() == expected

    config = prefix / "share/bootcache/bootcache.toml"
    config.write_text(config.read_text().replace("\n# ", "\n## ").replace("\n#", "\n"))
    assert "10.0 GiB" in cluster.run_command("config", "check", "--config", config).stdout
