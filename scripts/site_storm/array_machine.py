"""An array machine. The first one also has the repositories."""

import argparse
import logging
import shutil
import signal
import subprocess
import time
from pathlib import Path

from machine import ARRAY_NAME, Machine, is_listening, sleep_until, wait_until
from series import Step

BACKGROUND_FRACTION = 0.05
ARRAY_START_TIMEOUT_SECONDS = 30


class ArrayMachine(Machine):
    def __init__(self, options: argparse.Namespace) -> None:
        address = options.array_address.format(options.first_array_number + options.index)
        super().__init__(options, f"array-{options.index}", address)

    def get_repository(self, name: str) -> Path:
        return self.work_directory / "repositories" / name

    def start_array(self, step: Step, *arguments: object) -> None:
        self.kill_processes()
        self.start_process("array", [
            self.options.bench, "array", *step.workload_arguments, "--processes",
            self.options.arrays, "--threads", self.options.array_threads,
            "--listen", f"{self.get_listen_address('0.0.0.0')}:{self.array_port}", *arguments])
        if not wait_until(lambda: is_listening(self.address, self.array_port),
                          time.time() + ARRAY_START_TIMEOUT_SECONDS):
            raise RuntimeError(f"the array did not start; see {self.log_directory}/array")

    def publish_repositories(self, steps: list[Step]) -> None:
        """Create each repository that `steps` need and that does not exist yet."""
        self.bind_array_name(0)
        for step in steps:
            if not step.starts_daemons:
                continue
            original = self.get_repository(f"{step.product}-{step.image_set}")
            if not original.exists():
                self.create_repository(step, original, None)
            if not (repository := self.get_repository(step.repository_name)).exists():
                self.create_repository(step, repository, original)

    def create_repository(self, step: Step, repository: Path, original: Path | None) -> None:
        """Publish the images, or store their profiles in a copy of `original`."""
        start_time = time.time()
        incomplete = self.get_repository("incomplete")
        shutil.rmtree(incomplete, ignore_errors=True)
        incomplete.parent.mkdir(exist_ok=True)
        product = self.options.products[step.product]
        location = ["--repository", str(incomplete), "--key-file", str(self.key_path)]
        prepare = [self.options.bench, "prepare", *step.workload_arguments, *location,
                   "--bootcache", product]
        self.start_array(step, "--exempt-publisher")
        if original:
            subprocess.run(["cp", "--archive", original, incomplete], check=True)
            subprocess.run([*prepare, "--profiles"], check=True)
        else:
            subprocess.run([*prepare, "--array", f"{ARRAY_NAME}:{self.array_port}"], check=True)
            for index in range(self.options.hosts):
                address = self.get_host_address(index)
                subprocess.run([product, "host", "add", f"host-{index}", *location,
                                "--node", f"{address}:{self.array_port + 1}",
                                "--agent", f"{address}:{self.array_port + 2}"],
                               check=True, stdout=subprocess.DEVNULL)
        incomplete.rename(repository)
        logging.info("created repository %s in %.0f s", repository.name, time.time() - start_time)

    def run_step(self, step: Step, next_step: Step | None) -> None:
        if step.state == "limit":
            return
        results_path = self.get_results_path("array")
        if step.starts_daemons:
            arguments: list[object] = ["--output", results_path]
            if self.options.index == 0:
                repository = self.get_repository(step.repository_name)
                if not repository.exists():
                    raise RuntimeError(f"{repository} is missing; run `publish` with these steps")
                arguments += ["--repository", repository]
            self.start_array(step, *arguments)
        if "array" not in self.processes:
            raise RuntimeError("the previous step started no array")
        rate = BACKGROUND_FRACTION * self.options.array_reads_per_second / self.options.arrays
        self.start_process("background", [
            self.options.bench, "background", "--array", f"{self.address}:{self.array_port}",
            "--reads-per-second", rate, "--start-at", step.start_time, "--duration",
            step.stop_time - step.start_time, "--output", self.get_results_path("background")])
        # In the other states, the reads before the first power-on count toward the storm.
        if step.state == "prepared":
            sleep_until(step.start_time - 1)
            self.take_counts(step.stop_time)
        self.wait_for_process("background", step.end_time - 2)
        sleep_until(step.stop_time)
        self.take_counts(step.end_time)

    def take_counts(self, deadline: float) -> None:
        """Make the array write its counts and reset them."""
        results_path = self.get_results_path("array")
        results_path.unlink(missing_ok=True)
        self.processes["array"].send_signal(signal.SIGUSR1)
        if not wait_until(results_path.exists, deadline):
            raise RuntimeError("the array wrote no counts")
