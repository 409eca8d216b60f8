"""An array machine. The first one serves the repository, and runs the operator's commands."""

import argparse
import json
import shutil
import signal
import subprocess
import time
from pathlib import Path

from machine import ScheduledMachine, sleep_until, wait_until
from repositories import assemble_repository, get_publish_arguments, list_layers
from series import Step

BACKGROUND_FRACTION = 0.05
HEALTH_CHECK_INTERVAL_SECONDS = 1
UNHEALTHY_NODES_METRIC = "bootcache_peer_unhealthy_nodes"


class ArrayMachine(ScheduledMachine):
    def __init__(self, options: argparse.Namespace) -> None:
        address = options.array_address.format(options.first_array_number + options.index)
        super().__init__(options, f"array-{options.index}", address)
        self.repositories_by_step: dict[int, Path] = {}
        self.location: list[str] = []
        self.serves_images = options.index in self.image_server_indexes
        self.bind_array_name(address)

    def run_series(self, steps: list[Step]) -> bool:
        if self.options.index == 0:
            self.unpack_repositories([step for step in steps if step.starts_daemons])
        return super().run_series(steps)

    def unpack_repositories(self, steps: list[Step]) -> None:
        """Steps share a repository unless they publish a patch into it."""
        parent = self.work_directory / "unpacked"
        shutil.rmtree(parent, ignore_errors=True)
        for step in steps:
            layers = list_layers(self.options, step)
            repository = parent / (step.name if step.patch_time else layers[-1].archive.name)
            if not repository.exists():
                assemble_repository(layers, repository)
            self.repositories_by_step[step.number] = repository

    def run_step(self, step: Step, next_step: Step | None) -> None:
        if step.state == "limit":
            return
        if step.starts_daemons:
            arguments: list[object] = ["--output", self.get_results_path("array")]
            arguments += (["--processes", len(self.image_server_indexes)] if self.serves_images
                          else ["--repository-server"])
            if self.options.index == 0:
                repository = self.repositories_by_step[step.number]
                self.location = ["--repository", str(repository), "--key-file", str(self.key_path)]
                arguments += ["--repository", repository]
                arguments += ["--exempt-late-patches"] if step.patch_time else []
            self.start_array(step, *arguments)
        if "array" not in self.processes:
            raise RuntimeError("the previous step started no array")
        if self.serves_images:
            self.start_background_client(step)
        if step.patch_time and self.options.index == 0:
            self.publish_patch(step, step.patch_time)
        # In the other states, the reads before the first power-on count toward the storm.
        if step.state == "prepared":
            sleep_until(step.start_time - 1)
            self.take_counts(step.stop_time)
        self.handle_faults(step)
        if self.serves_images:
            self.wait_for_process("background", step.end_time - 2)
        sleep_until(step.stop_time)
        self.take_counts(step.end_time)

    def start_background_client(self, step: Step) -> None:
        rate = BACKGROUND_FRACTION * self.options.array_reads_per_second
        self.start_process("background", [
            self.options.bench, "background", "--array", f"{self.address}:{self.array_port}",
            "--reads-per-second", rate / len(self.image_server_indexes),
            "--start-at", step.start_time, "--duration", step.stop_time - step.start_time,
            "--output", self.get_results_path("background")])

    def publish_patch(self, step: Step, patch_time: int) -> None:
        sleep_until(patch_time)
        self.start_process("patch", [
            self.options.bench, "prepare", *step.workload_arguments, *self.location, "--bootcache",
            self.options.products[step.product], *get_publish_arguments(self.options, "only")])
        if self.wait_for_process("patch", step.start_time - 1):
            self.add_note(f"patched {step.start_time - time.time():.0f} s before")
        else:
            self.add_note("publishing the patch FAILED")

    def handle_faults(self, step: Step) -> None:
        for fault in step.faults:
            if fault.name == "pause-array":
                self.pause_process("array", fault)
            elif fault.name in ("pause-nodes", "restart-all") and self.options.index == 0:
                deadline = min([step.stop_time, *(other.start_time for other in step.faults
                                                  if other.start_time > fault.start_time)])
                is_healthy = self.wait_until_healthy(step, fault.end_time, deadline)
                self.add_note(f"{'healthy' if is_healthy else 'NOT healthy'} "
                              f"{time.time() - fault.end_time:.1f} s after {fault.name}")

    def wait_until_healthy(self, step: Step, start_time: float, deadline: float) -> bool:
        """Wait until every daemon is ready, and no agent regards a node as unhealthy."""
        sleep_until(start_time)
        while (next_time := time.time() + HEALTH_CHECK_INTERVAL_SECONDS) < deadline:
            sleep_until(next_time)
            try:
                output = subprocess.check_output(
                    [self.options.products[step.product], "status", "--json", *self.location],
                    stderr=subprocess.DEVNULL, timeout=deadline - time.time())
            except subprocess.SubprocessError:
                continue
            if not any(daemon["metrics"].get(UNHEALTHY_NODES_METRIC)
                       for daemon in json.loads(output)["daemons"] if daemon["role"] == "agent"):
                return True
        return False

    def take_counts(self, deadline: float) -> None:
        """Make the array write its counts and reset them."""
        results_path = self.get_results_path("array")
        results_path.unlink(missing_ok=True)
        self.processes["array"].send_signal(signal.SIGUSR1)
        if not wait_until(results_path.exists, deadline):
            raise RuntimeError("the array wrote no counts")
