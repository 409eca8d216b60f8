"""A hypervisor host with an agent, a node and its desktops' replay."""

import argparse
import json
import logging
import os
import shutil
import subprocess
import time
import urllib.request
from pathlib import Path

from machine import ScheduledMachine, is_listening, sleep_until, wait_until
from series import DAEMON_START_DELAY_SECONDS, Step

METRICS_PORT_OFFSETS = {"node": 3, "agent": 4}
SHUTDOWN_TIMEOUT_SECONDS = 15
REPLAY_OVERRUN_SECONDS = 15
# `image warm --check` asks every daemon, so it runs this long before it would disturb a storm.
PRELOAD_CHECK_SECONDS = 5
DIRECT_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def evict_from_page_cache(directory: Path) -> None:
    for path in directory.rglob("*"):
        if path.is_file():
            with open(path, "rb") as file:
                os.fdatasync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class HostMachine(ScheduledMachine):
    def __init__(self, options: argparse.Namespace) -> None:
        address = options.host_address.format(options.first_host_number + options.index)
        super().__init__(options, f"host-{options.index}", address)
        self.data_directory: Path = (options.data_directory / self.name / "data"
                                     if options.data_directory else self.work_directory / "data")
        self.image_directory = self.work_directory / "images"
        # A host's run directory is in /run, which is a tmpfs.
        self.run_directory = self.work_directory / "run"
        self.run_directory.mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "run", self.run_directory], check=True)
        self.metrics_address = self.get_listen_address("127.0.0.1")
        self.cluster_arguments = [
            "--repository", f"nbd://{self.get_array_address(0)}:{self.array_port}",
            "--key-file", str(self.key_path)]
        self.bind_array_name(self.get_array_address(
            self.image_server_indexes[options.index % len(self.image_server_indexes)]))
        self.daemon_roles = ["node", "agent"] if options.index < options.nodes else ["agent"]

    def get_metrics_port(self, role: str) -> int:
        return self.array_port + METRICS_PORT_OFFSETS[role]

    def reset_machine(self) -> None:
        self.kill_processes()
        for directory in (self.data_directory, self.image_directory, self.run_directory):
            shutil.rmtree(directory, ignore_errors=True)
            directory.mkdir(parents=True, exist_ok=True)

    def start_daemons(self, step: Step) -> None:
        wait_until(lambda: is_listening(self.get_array_address(0), self.array_port), step.stop_time)
        for role in self.daemon_roles:
            self.start_process(role, [
                self.options.products[step.product], role, "--name", self.name,
                *self.cluster_arguments, "--data-directory", self.data_directory,
                "--metrics-listen", f"{self.metrics_address}:{self.get_metrics_port(role)}",
                *([] if step.state == "prepared" else ["--no-preload"]),
                *(["--run-directory", self.run_directory] if role == "agent" else []),
                *getattr(self.options, f"{role}_argument")])
        for role in self.daemon_roles:
            process = self.processes[role]
            wait_until(lambda: process.poll() is not None or self.is_ready(role), step.stop_time)
            logging.info("%s started %.1f s before the storm; exit code: %s", role,
                         step.start_time - time.time(), process.returncode)

    def is_ready(self, role: str) -> bool:
        url = f"http://{self.metrics_address}:{self.get_metrics_port(role)}/health/ready"
        try:
            with DIRECT_OPENER.open(url, timeout=1):
                return True
        except OSError:
            return False

    def start_replay(self, role: str, step: Step, *arguments: object) -> None:
        disk_arguments: list[object] = ["--local-directory", self.data_directory,
                                        "--local-image-directory", self.image_directory]
        if step.state != "limit":
            disk_arguments = ["--run-directory", self.run_directory, "--frontend", step.frontend,
                              "--bootcache", self.options.products[step.product]]
        self.start_process(role, [self.options.bench, "replay", *step.workload_arguments,
                                  "--host-index", self.options.index, *disk_arguments, *arguments,
                                  *self.options.replay_argument])

    def check_preloading(self, step: Step, role: str, deadline: float) -> None:
        if self.options.index != 0:
            return
        sleep_until(deadline - PRELOAD_CHECK_SECONDS)
        self.run_warm_command(step, role, deadline - 1, "--check")

    def run_warm_command(self, step: Step, role: str, deadline: float, *arguments: str) -> None:
        self.start_process(role, [self.options.products[step.product], "image", "warm", *arguments,
                                  *self.cluster_arguments])
        if not self.wait_for_process(role, deadline):
            self.add_note(f"{role} failed")

    def warm_superseded_versions(self, step: Step) -> None:
        """At a real site, the nodes preloaded each of them while it was current."""
        listing = subprocess.run([self.options.products[step.product], "image", "list", "--json",
                                  *self.cluster_arguments], stdout=subprocess.PIPE)
        if listing.returncode != 0:
            return self.add_note("warm failed")
        versions = json.loads(listing.stdout)
        if references := [f"{version['name']}@{version['version']}" for version in versions
                          if version["state"] != "current"]:
            self.run_warm_command(step, "warm", step.restart_time - PRELOAD_CHECK_SECONDS,
                                  *references)

    def prepare_caches(self, step: Step) -> None:
        """Boot each version once on one host, let the daemons preload, and restart them."""
        # An agent preloads a superseded version only if one of its desktops names it.
        self.start_replay("create", step, "--create-only")
        self.wait_for_process("create", step.restart_time)
        if self.options.index < step.pilot_host_count:
            self.start_replay("pilot", step, "--pilot", "--pilot-hosts", step.pilot_host_count)
            if not self.wait_for_process("pilot", step.restart_time):
                self.add_note("pilot failed")
        if self.options.index == 0:
            self.warm_superseded_versions(step)
        self.check_preloading(step, "preload-check", step.restart_time)
        sleep_until(step.restart_time)
        for process in self.processes.values():
            process.terminate()
        for role in list(self.processes):
            self.wait_for_process(role, step.restart_time + SHUTDOWN_TIMEOUT_SECONDS)
        evict_from_page_cache(self.data_directory)
        self.start_daemons(step)
        if step.patch_time:
            self.check_preloading(step, "restart-check", step.patch_time)

    def inject_faults(self, step: Step) -> None:
        for fault in step.faults:
            has_node = "node" in self.processes
            if fault.name == "pause-nodes" and has_node:
                self.pause_process("node", fault)
            elif fault.name == "kill-tenth" and has_node and self.options.index % 10 == 0:
                sleep_until(fault.start_time)
                self.kill_processes(["node"])
            elif fault.name == "restart-all":
                sleep_until(fault.start_time)
                self.kill_processes(self.processes.keys() - {"replay"})
                self.start_daemons(step)

    def run_step(self, step: Step, next_step: Step | None) -> None:
        if step.state != "control":
            self.reset_machine()
        if step.starts_daemons:
            sleep_until(step.setup_time + DAEMON_START_DELAY_SECONDS)
            self.start_daemons(step)
        if step.state == "prepared":
            self.prepare_caches(step)
            # The replay counts the agent's fetches from its own start.
            sleep_until(step.start_time - PRELOAD_CHECK_SECONDS - step.computation_seconds)
        arguments: list[object] = [
            "--start-at", step.start_time, "--stop-at", step.stop_time, "--cache-state", step.state,
            "--output", self.get_results_path("replay")]
        for role in METRICS_PORT_OFFSETS.keys() & self.processes.keys():
            arguments += [f"--{role}-pid", self.processes[role].pid, f"--{role}-metrics",
                          f"{self.metrics_address}:{self.get_metrics_port(role)}"]
        self.start_replay("replay", step, *arguments)
        if step.state == "prepared":
            self.check_preloading(step, "patch-check" if step.patch_time else "restart-check",
                                  step.start_time)
        self.inject_faults(step)
        # A control needs the replay to delete its desktops. Other steps need the daemons to end.
        may_overrun = next_step is None or next_step.state == "control"
        has_succeeded = self.wait_for_process(
            "replay", step.end_time + (REPLAY_OVERRUN_SECONDS if may_overrun else 0))
        if exited_roles := [role for role, process in self.processes.items()
                            if process.poll() is not None]:
            raise RuntimeError(f"daemons exited: {', '.join(exited_roles)}")
        if not has_succeeded:
            raise RuntimeError("the replay failed, or abandoned a boot")
