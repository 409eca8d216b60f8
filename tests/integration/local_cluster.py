"""A cluster of real processes on loopback."""

import contextlib
import json
import os
import random
import re
import subprocess
import urllib.request
from pathlib import Path
from typing import NamedTuple

import nbd

from processes import BINARY_DIRECTORY, TIMEOUT_SECONDS, Process, ReservedPort

KIB = 1024
MIB = 1024 * KIB
BLOCK_SIZE = 64 * KIB
BOOTCACHE = BINARY_DIRECTORY / "bootcache"
SANITIZER_REPORT = re.compile(r"(ERROR|WARNING|FATAL|SUMMARY): \w+Sanitizer|: runtime error: ")


def make_image_bytes(size=4 * MIB, seed=1):
    """Return `size` reproducible bytes in which every block is distinct."""
    return random.Random(seed).randbytes(size)


@contextlib.contextmanager
def connect_nbd(uri):
    """Yield a connected libnbd handle, and disconnect it afterwards."""
    handle = nbd.NBD()
    handle.connect_uri(uri)
    try:
        yield handle
    finally:
        with contextlib.suppress(nbd.Error):
            handle.shutdown()


class Daemon(Process):
    """A node or agent. Options appended to `arguments` override earlier ones at the next start."""

    def __init__(self, cluster, role, name, options):
        self.name = name
        self.port = cluster.reserve_port()
        self.metrics_port = cluster.reserve_port()
        self.data_directory = cluster.directory / name / "data"
        self.storage_directory = self.data_directory / role
        self.run_directory = cluster.directory / name / "run"
        arguments = [BOOTCACHE, role, "--name", name, "--data-directory", self.data_directory]
        arguments += ["--memory", "64MiB", "--threads", 2]
        arguments += ["--metrics-listen", self.metrics_port.address]
        if role == "node":
            arguments += ["--disk", "256MiB"]
        else:
            arguments += ["--run-directory", self.run_directory]
        if cluster.array:
            arguments += ["--repository", cluster.array.uri]
        log_path = cluster.directory / f"{name}-{role}.log"
        super().__init__([*arguments, *options], log_path, dict(cluster.environment))

    def wait_until_ready(self):
        self.wait_for_log("daemon_ready")

    def start(self):
        self.spawn()
        self.wait_until_ready()

    def restart(self):
        """Send SIGKILL, then start again."""
        self.kill()
        self.start()

    def check_peak_resident_memory(self, memory_bytes):
        """Check the bound of docs/guarantees.md."""
        status = Path(f"/proc/{self.pid}/status").read_text()
        peak_bytes = int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) * KIB
        print(f"peak RSS: {peak_bytes / MIB:.1f} MiB")
        assert peak_bytes <= 1.05 * memory_bytes + 64 * MIB

    def fetch_url(self, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        url = f"http://{self.metrics_port.address}{path}"
        with opener.open(url, timeout=TIMEOUT_SECONDS) as response:
            return response.read().decode()

    def get_metric(self, name, **labels):
        """Return the sum of the samples of metric `name` that have `labels`."""
        samples = re.findall(rf"^{name}(\{{.*\}})? (\S+)$", self.fetch_url("/metrics"), re.M)
        assert samples, f"metric {name} does not exist"
        return sum(
            float(value)
            for label_text, value in samples
            if all(f'{key}="{expected}"' in label_text for key, expected in labels.items())
        )


class ArrayRead(NamedTuple):
    file_name: str
    offset: int
    length: int


class ArrayServer(Process):
    """nbdkit serving the repository, with a log of every read."""

    def __init__(self, cluster, filters, parameters):
        self.port = cluster.reserve_port()
        self.uri = f"nbd://{self.port.address}"
        self._request_log_path = cluster.directory / "array-requests.txt"
        arguments = ["nbdkit", "--foreground", "--readonly", "--ipaddr", "127.0.0.1"]
        arguments += ["--port", self.port.number]
        arguments += [f"--filter={name}" for name in ("log", *filters)]
        arguments += ["file", f"dir={cluster.repository}", *parameters]
        arguments += [f"logfile={self._request_log_path}", "logappend=true"]
        super().__init__(arguments, cluster.directory / "array.log")

    def start(self):
        self.spawn()
        self.wait_while_running(self.port.is_listening, "nbdkit to listen")

    def list_reads(self):
        """Return every read request so far, in order of arrival."""
        file_names = {}
        reads = []
        for line in self._request_log_path.read_text().splitlines():
            if match := re.search(r'connection=(\d+) Connect export="?([^" ]*)', line):
                file_names[match[1]] = match[2]
            elif match := re.search(r"connection=(\d+) Read \S+ offset=(\w+) count=(\w+) ", line):
                reads.append(ArrayRead(file_names[match[1]], int(match[2], 0), int(match[3], 0)))
        return reads

    def count_data_reads(self):
        return sum(read.file_name.endswith(".raw") for read in self.list_reads())


class Cluster:
    """An initialized repository and the processes that use it, all under `directory`.

    `nodes` and `agents` are in order of registration. Hosts are named host1, host2 and so on.
    """

    def __init__(self, directory):
        self.directory = directory
        self.repository = directory / "repository"
        self.key_file = directory / "cluster.key"
        self.environment = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith(("BOOTCACHE_", "NOTIFY_SOCKET"))
        }
        # No default may select an installation on the machine that runs the tests.
        self.environment.update(
            BOOTCACHE_CONFIG=os.devnull,
            BOOTCACHE_REPOSITORY=str(self.repository),
            BOOTCACHE_KEY_FILE=str(self.key_file),
            BOOTCACHE_RUN_DIRECTORY=str(directory / "host1/run"),
            BOOTCACHE_DATA_DIRECTORY=str(directory / "host1/data"),
            # Most tests count the reads that desktops cause.
            BOOTCACHE_PRELOAD="false",
        )
        self.array = None
        self.nodes = []
        self.agents = []
        self._processes = []
        self._ports = []
        self._host_count = 0
        self.run_command("cluster", "init", "--array-reads-per-second", 15000)

    def run_command(self, *arguments, expected_code=0, variables=None, input_text="",
                    timeout=TIMEOUT_SECONDS):
        """Run bootcache and return the CompletedProcess. `expected_code` None accepts any code.

        The default run directory and data directory are those of host1.
        """
        result = subprocess.run(
            [BOOTCACHE, *map(str, arguments)],
            env=self.environment | (variables or {}),
            input=input_text,
            capture_output=True,
            errors="replace",
            timeout=timeout,
        )
        assert not SANITIZER_REPORT.search(result.stderr), result.stderr
        assert expected_code in (None, result.returncode), result.stdout + result.stderr
        return result

    def run_json_command(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)

    def reserve_port(self):
        self._ports.append(ReservedPort())
        return self._ports[-1]

    def spawn_process(self, name, arguments, variables=None):
        """Start any program, which is killed at the end of the test."""
        log_path = self.directory / f"{name}.log"
        process = Process(arguments, log_path, self.environment | (variables or {}))
        self._processes.append(process)
        process.spawn()
        return process

    def start_array(self, filters=(), parameters=()):
        """Make hosts that are added later read through nbdkit, with additional nbdkit `filters`."""
        self.array = ArrayServer(self, filters, parameters)
        self._processes.append(self.array)
        self.array.start()
        return self.array

    def register_host(
        self, roles=("node", "agent"), node_options=(), agent_options=(), host_options=()
    ):
        """Register the next host, and return its daemons without starting them."""
        self._host_count += 1
        name = f"host{self._host_count}"
        daemons = []
        addresses = []
        for role in roles:
            daemon = Daemon(self, role, name, node_options if role == "node" else agent_options)
            (self.nodes if role == "node" else self.agents).append(daemon)
            daemons.append(daemon)
            addresses += [f"--{role}", daemon.port.address]
        self.run_command("host", "add", name, *addresses, *host_options)
        return daemons

    def start_hosts(self, host_count=1, **options):
        """Register `host_count` hosts with the `options` of register_host, and start them."""
        daemons = [daemon for _ in range(host_count) for daemon in self.register_host(**options)]
        for daemon in daemons:
            daemon.spawn()
        for daemon in daemons:
            daemon.wait_until_ready()

    def publish_image(self, name, content, *options):
        """Publish the bytes `content`, and return the JSON result."""
        source_path = self.directory / f"{name}-{random.getrandbits(64):x}.raw"
        source_path.write_bytes(content)
        return self.run_json_command("image", "publish", name, source_path, *options)

    def run_desktop_command(self, *arguments, agent=None, **options):
        """Run `bootcache desktop` against `agent`, by default the first."""
        run_directory = (agent or self.agents[0]).run_directory
        return self.run_command("desktop", *arguments, "--run-directory", run_directory, **options)

    def create_desktop(self, desktop_id, image, *options, agent=None):
        """Return the NBD URI or vhost-user socket path of a new desktop."""
        arguments = ["create", desktop_id, "--image", image, *options]
        return self.run_desktop_command(*arguments, agent=agent).stdout.strip()

    def close(self):
        """Stop every process, print the logs, and fail if a daemon crashed or hung."""
        daemons = self.agents + self.nodes
        try:
            for daemon in daemons:
                if daemon.is_running():
                    daemon.stop()
        finally:
            for process in daemons + self._processes:
                process.kill()
            logs = {path: path.read_text(errors="replace") for path in self.directory.glob("*.log")}
            for path, text in sorted(logs.items()):
                print(f"--- {path.name}")
                print(text if SANITIZER_REPORT.search(text) else text[-20000:])
        assert not [path.name for path, text in logs.items() if SANITIZER_REPORT.search(text)]
        assert not [daemon.log_path.name for daemon in daemons if daemon.has_crashed()]
