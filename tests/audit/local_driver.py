"""Runs a whole audit on this machine, with seeded faults."""

import contextlib
import dataclasses
import http.client
import math
import random
import shutil
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path

from local_cluster import BOOTCACHE, Cluster
from processes import wait_until

from .administrator import Administrator, AdministratorOptions
from .array_server import ARRAY_FAULTS
from .checker import CheckerOptions, check_record
from .coverage import fetch_counters
from .failover_checker import MAX_FAILOVER_SECONDS
from .history import ALL_DAEMONS
from .local_host import LocalHost
from .local_network import (ARRAY_ADDRESS, COMMAND_ADDRESS, NetworkCluster,
                            enter_private_namespaces)
from .ownership import RECOVERY_SECONDS
from .record import (COVERAGE_FILE, FAULTS_FILE, LINK_FILE, RESOURCES_FILE, STARTUPS_FILE,
                     append_event)
from .report import Report
from .resources import compute_rss_limit_kib, measure_disk_kib, measure_process
from .starvation import StarvationMonitor

SAMPLE_INTERVAL_SECONDS = 2
OUTAGE_PROBABILITY = 0.1
LINK_CUT_PROBABILITY = 0.1
PARTITION_PROBABILITY = 0.3
PARTITION_MODES = ("both", "reset", "input", "output")


@dataclasses.dataclass(frozen=True)
class LocalOptions:
    directory: Path
    seed: int = 1
    duration: float = 60.0
    fault_free_duration: float = 10.0
    fault_interval: float = 1.5
    max_fault_duration: float = 8.0
    site_restart_interval: float = math.inf
    host_count: int = 4
    never_restarted_host_count: int = 0
    desktop_count: int = 4
    storm_interval: float = 5.0
    think_time: float = 0.02
    command_interval: float = 1.0
    image_mib: int = 32
    node_options: str = "--disk 4GiB"
    agent_options: str = "--memory 16MiB"
    allow_eviction: bool = False
    drain_hosts: bool = True
    disk_faults: bool = False
    fault_kinds: str = ""
    stale_catalog: bool = False
    preload: bool = True
    check_rss_limit: bool = False
    max_failover_latency: float = MAX_FAILOVER_SECONDS
    initial_bootcache: Path = BOOTCACHE
    agent_only_host_count: int = 0
    remote_host_count: int = 0
    partitions: bool = False
    power_loss_file_system: str = ""
    outage_boots: bool = False
    probe_boots: bool = False
    image_files: bool = False


class LocalDriver:
    def __init__(self, options: LocalOptions) -> None:
        self._options = options
        self.record_directory = options.directory / "record"
        self.record_directory.mkdir(parents=True)
        has_network = options.partitions or options.remote_host_count > 0
        if has_network or options.power_loss_file_system or options.image_files:
            enter_private_namespaces()
        self._cluster = (NetworkCluster if has_network else Cluster)(options.directory.resolve())
        self._cluster.environment["BOOTCACHE_PRELOAD"] = str(options.preload).lower()
        main_host_count = options.host_count + options.agent_only_host_count
        self._hosts = [
            LocalHost(self._cluster, self.record_directory,
                      roles=(("agent",) if options.host_count <= index < main_host_count
                             else ("node", "agent")),
                      is_remote=index >= main_host_count,
                      node_options=options.node_options.split(),
                      agent_options=options.agent_options.split())
            for index in range(main_host_count + options.remote_host_count)
        ]
        self._daemons = {f"{host.name}/{role}": (host, role)
                         for host in self._hosts for role in host.daemons}
        self._end_time = 0.0
        # A process gets SIGKILL when the thread that started it exits, so these last until close.
        self._fault_executor = ThreadPoolExecutor(max_workers=2 * len(self._daemons) + 2)

    def close(self) -> None:
        # The logs stay in the directory, so the copy that Cluster.close prints is discarded.
        with contextlib.redirect_stdout(None):
            self._cluster.close()
        self._fault_executor.shutdown()
        for host in self._hosts:
            host.close()

    def run_workload(self) -> None:
        options = self._options
        for host in self._hosts:
            if options.disk_faults:
                host.mount_agent_disk()
            if options.power_loss_file_system:
                host.mount_volatile_disk(options.power_loss_file_system)
            if options.image_files:
                host.enable_image_files()
        self._make_administrator().publish_first_versions()
        if options.stale_catalog:
            self._start_stale_catalog()
        is_upgrade = options.initial_bootcache != BOOTCACHE
        if is_upgrade:
            append_event(self.record_directory / FAULTS_FILE, "initial_release", target=ALL_DAEMONS,
                         start_time=0, time=0)
        self._start_daemons()
        with self._monitor_starvation():
            self._run_clients_and_faults(is_upgrade)
        if options.stale_catalog:
            self._end_stale_catalog()
        if isinstance(self._cluster, NetworkCluster):
            # TCP retransmits with a backoff, so a connection resumes later than its network.
            wait_until(self._is_status_ready, "the end of a partition", timeout=30)
        self._cluster.run_command("status")

    def _is_status_ready(self) -> bool:
        return bool(self._cluster.run_command("status", expected_code=None).returncode == 0)

    def _start_daemons(self) -> None:
        """Record until when each daemon may be avoided, which ends before the first client."""
        ready_times = {}
        for name, (host, role) in sorted(self._daemons.items(),
                                         key=lambda item: item[1][1] != "node"):
            daemon = host.daemons[role]
            daemon.arguments[len(host.command_prefix)] = self._options.initial_bootcache
            daemon.start()
            daemon.arguments[len(host.command_prefix)] = BOOTCACHE
            ready_times[name] = time.time()
        for name, ready_time in ready_times.items():
            append_event(self.record_directory / STARTUPS_FILE, "startup", target=name,
                         time=min(ready_time + RECOVERY_SECONDS, time.time()))

    @contextlib.contextmanager
    def _monitor_starvation(self) -> Iterator[None]:
        is_finished = threading.Event()
        monitors = [StarvationMonitor(name, host.daemons[role], self.record_directory)
                    for name, (host, role) in self._daemons.items()]
        with ThreadPoolExecutor(max_workers=len(monitors)) as executor:
            futures = [executor.submit(monitor.run_until, is_finished) for monitor in monitors]
            try:
                yield
            finally:
                is_finished.set()
        for future in futures:
            future.result()

    def _run_clients_and_faults(self, is_upgrade: bool) -> None:
        options = self._options
        self._end_time = time.time() + options.duration
        flags = {"--is-upgrade": is_upgrade, "--stress-writes": options.power_loss_file_system,
                 "--probe-boots": options.probe_boots, "--image-files": options.image_files}
        for host in self._hosts:
            host.start_recorder([
                "--bootcache", BOOTCACHE, "--end-time", self._end_time, "--seed", options.seed,
                "--desktop-count", options.desktop_count, "--think-time", options.think_time,
                "--storm-interval", options.storm_interval,
                *(flag for flag, is_set in flags.items() if is_set)])
        functions = (self._make_administrator().run_commands, self._inject_faults,
                     self._sample_resources, self._sample_coverage)
        with ThreadPoolExecutor(max_workers=len(functions)) as executor:
            for future in [executor.submit(function) for function in functions]:
                future.result()
        for host, role in self._daemons.values():
            if not host.daemons[role].is_running():
                host.record_unexpected_exit(role)
                host.daemons[role].start()
        wait_until(lambda: not any(host.recorder.is_running() for host in self._hosts),
                   "the recorders to exit", timeout=600)

    def _start_stale_catalog(self) -> None:
        directory = self._options.directory / "stale-catalog"
        directory.mkdir()
        for path in self._cluster.repository.glob("catalog*"):
            shutil.copy(path, directory)
        self._hosts[0].set_catalog_directory(directory)

    def _end_stale_catalog(self) -> None:
        self._cluster.run_command("status", expected_code=1)
        self._hosts[0].set_catalog_directory(self._cluster.repository)
        wait_until(self._is_status_ready, "the first host to read the current catalog")

    def _make_administrator(self) -> Administrator:
        options = self._options
        host_names = ",".join(host.name for host in self._hosts if "node" in host.daemons)
        return Administrator(AdministratorOptions(
            bootcache=BOOTCACHE, record_directory=self.record_directory, end_time=self._end_time,
            seed=options.seed, image_mib=options.image_mib,
            command_interval=options.command_interval,
            drainable_hosts=host_names if options.drain_hosts else "",
            outage_boots=options.outage_boots, probe_boots=options.probe_boots,
            image_files=options.image_files,
        ), self._cluster.environment)

    def _inject_faults(self) -> None:
        """Start overlapping faults until the end time, at most one per target."""
        options = self._options
        generator = random.Random(options.seed)
        faults: dict[str, Future[None]] = {}
        time.sleep(min(options.fault_free_duration, options.duration))
        site_restart_time = time.time() + options.site_restart_interval
        while time.time() < self._end_time:
            if time.time() > site_restart_time:
                wait(faults.values())
                self._restart_all_daemons(generator.choice(("kill", "stop")))
                site_restart_time = time.time() + options.site_restart_interval
            kind, target = self._select_fault(generator)
            duration = options.max_fault_duration * generator.random() ** 2
            if target in faults and faults[target].done():
                faults.pop(target).result()
            is_selected = not options.fault_kinds or kind in options.fault_kinds.split(",")
            if is_selected and target not in faults:
                faults[target] = self._fault_executor.submit(
                    self._run_fault, kind, target, duration)
            time.sleep(generator.expovariate(1 / options.fault_interval))
        for future in faults.values():
            future.result()

    def _restart_all_daemons(self, kind: str) -> None:
        for future in [self._fault_executor.submit(self._run_fault, kind, target, duration=1)
                       for target in self._daemons]:
            future.result()

    def _select_fault(self, generator: random.Random) -> tuple[str, str]:
        options = self._options
        if options.probe_boots and generator.random() < OUTAGE_PROBABILITY:
            return generator.choice(("array_hang", "array_error")), ALL_DAEMONS
        if options.remote_host_count and generator.random() < LINK_CUT_PROBABILITY:
            return "link_cut", "link"
        if options.partitions and generator.random() < PARTITION_PROBABILITY:
            kind = generator.choice(("partition", "command_partition"))
            return kind, generator.choice(self._hosts).name
        if generator.random() < 0.06:
            return generator.choice(ARRAY_FAULTS), ALL_DAEMONS
        target, (host, role) = generator.choice(list(self._daemons.items()))
        may_restart = host not in self._hosts[:options.never_restarted_host_count]
        return generator.choice(host.list_fault_kinds(role, may_restart)), target

    def _run_fault(self, kind: str, target: str, duration: float) -> None:
        if kind in ("partition", "command_partition", "link_cut"):
            return self._run_network_fault(kind, target, duration)
        start_time = time.time()
        with contextlib.ExitStack() as stack:
            for name, (host, role) in self._daemons.items():
                if target in (name, ALL_DAEMONS):
                    stack.enter_context(host.inject_fault(kind, role, random.Random(duration)))
            time.sleep(duration)
        fields = self._daemons[target][0].fault_fields if kind == "power_loss" else {}
        append_event(self.record_directory / FAULTS_FILE, kind, target=target,
                     start_time=start_time, **fields)

    def _run_network_fault(self, kind: str, target: str, duration: float) -> None:
        """Separate the remote site from the rest, or the host `target` from a random part of it."""
        generator, start_time = random.Random(duration), time.time()
        hosts = [host for host in self._hosts
                 if (host.is_remote if kind == "link_cut" else host.name == target)]
        addresses = [COMMAND_ADDRESS, ARRAY_ADDRESS, *(
            self._cluster.host_addresses[host.name] for host in self._hosts if host not in hosts)]
        mode = "both"
        if kind == "partition":
            mode = generator.choice(PARTITION_MODES)
            sample = generator.sample(addresses, generator.randint(1, len(addresses)))
            addresses = generator.choice((addresses, sample))
        elif kind == "command_partition":
            # Commands then return at once, while the host's lease may still be valid.
            kind, mode, addresses = "partition", "reset", [COMMAND_ADDRESS]
        with contextlib.ExitStack() as stack:
            for host in hosts:
                ports = [daemon.metrics_port.number for daemon in host.daemons.values()]
                stack.enter_context(self._cluster.block_packets(host.name, addresses, ports, mode))
            time.sleep(duration)
        for host in hosts:
            append_event(self.record_directory / FAULTS_FILE, kind, target=host.name,
                         start_time=start_time, mode=mode, addresses=addresses)

    def _sample_resources(self) -> None:
        path = self.record_directory / RESOURCES_FILE
        while time.time() < self._end_time:
            for name, (host, role) in self._daemons.items():
                daemon = host.daemons[role]
                limit_kib = (compute_rss_limit_kib(daemon.arguments)
                             if self._options.check_rss_limit else None)
                with contextlib.suppress(OSError, KeyError):
                    append_event(path, "sample", name=name, pid=daemon.pid, rss_limit_kib=limit_kib,
                                 disk_kib=measure_disk_kib(daemon.storage_directory),
                                 **measure_process(daemon.pid))
            append_event(path, "sample", name="repository",
                         disk_kib=measure_disk_kib(self._cluster.repository))
            if self._options.remote_host_count:
                append_event(self.record_directory / LINK_FILE, "sample",
                             bytes=self._cluster.read_link_bytes())
            time.sleep(SAMPLE_INTERVAL_SECONDS)

    def _sample_coverage(self) -> None:
        path = self.record_directory / COVERAGE_FILE
        while time.time() < self._end_time:
            for name, (host, role) in self._daemons.items():
                daemon = host.daemons[role]
                with contextlib.suppress(OSError, http.client.HTTPException):
                    append_event(path, "sample", name=name, pid=daemon.pid,
                                 counters=fetch_counters(daemon.metrics_port.address))
            time.sleep(SAMPLE_INTERVAL_SECONDS / 4)


def run_local_audit(options: LocalOptions) -> Report:
    """Run a cluster with faults under --directory, and check its record."""
    with contextlib.closing(LocalDriver(options)) as driver:
        driver.run_workload()
    return check_record(CheckerOptions(
        driver.record_directory, allow_eviction=options.allow_eviction,
        max_failover_latency=options.max_failover_latency))
