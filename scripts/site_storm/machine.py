"""What the array machines and the hosts have in common."""

import abc
import argparse
import contextlib
import gzip
import itertools
import logging
import os
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from series import Fault, Step

# The name under which images are published. It resolves to each host's own array machine.
ARRAY_NAME = "storm-array"
POLL_INTERVAL_SECONDS = 0.1
ARRAY_START_TIMEOUT_SECONDS = 30
# A step keeps this much of the start and of the end of each log.
LOG_EXCERPT_BYTES = 3000
LOG_FORMAT = "%(asctime)s %(message)s"

Process = subprocess.Popen[bytes]


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def wait_until(is_satisfied: Callable[[], bool], deadline: float) -> bool:
    while not is_satisfied():
        if time.time() >= deadline:
            return False
        time.sleep(POLL_INTERVAL_SECONDS)
    return True


def create_log_handler(path: Path) -> logging.Handler:
    handler = logging.FileHandler(path)
    handler.setFormatter(logging.Formatter(LOG_FORMAT))
    return handler


def is_listening(address: str, port: int) -> bool:
    with contextlib.suppress(OSError), socket.create_connection((address, port), timeout=1):
        return True
    return False


class Machine(abc.ABC):
    """Owns the child processes and the directories of one machine."""

    def __init__(self, options: argparse.Namespace, name: str, address: str) -> None:
        self.options = options
        self.name = name
        self.address = address
        self.work_directory: Path = options.work_directory / name
        self.output_directory: Path = options.output_directory
        self.log_directory = self.work_directory / "logs"
        self.key_path = self.work_directory / "cluster.key"
        self.processes: dict[str, Process] = {}
        self.array_port: int = options.port
        # Of several array machines, the first serves only the repository. With a share of the
        # images too, it would saturate before the others.
        self.image_server_indexes = range(min(1, options.arrays - 1), options.arrays)
        for directory in (self.log_directory, self.output_directory):
            directory.mkdir(parents=True, exist_ok=True)
        logging.getLogger().addHandler(create_log_handler(self.log_directory / "driver"))
        self.key_path.touch(mode=0o600)
        shutil.copyfile(options.key_file, self.key_path)

    def get_listen_address(self, default: str) -> str:
        """Machines that are processes of one computer each have a loopback address."""
        return self.address if self.address.startswith("127.") else default

    def get_array_address(self, array_index: int) -> str:
        return str(self.options.array_address.format(self.options.first_array_number + array_index))

    def get_host_address(self, host_index: int) -> str:
        return str(self.options.host_address.format(self.options.first_host_number + host_index))

    def bind_array_name(self, array_address: str) -> None:
        """Make ARRAY_NAME resolve to that machine. The caller is in a private mount namespace."""
        address = socket.gethostbyname(array_address)
        hosts_path = self.work_directory / "hosts"
        hosts_path.write_text(f"{address} {ARRAY_NAME}\n{Path('/etc/hosts').read_text()}")
        subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)

    def start_process(self, role: str, arguments: Iterable[object]) -> None:
        with open(self.log_directory / role, "ab") as log:
            self.processes[role] = subprocess.Popen(
                [str(argument) for argument in arguments], stdin=subprocess.DEVNULL, stdout=log,
                stderr=log)

    def start_array(self, step: Step, *arguments: object) -> None:
        self.kill_processes()
        self.start_process("array", [
            self.options.bench, "array", *step.workload_arguments, "--threads",
            self.options.array_threads,
            "--listen", f"{self.get_listen_address('0.0.0.0')}:{self.array_port}", *arguments])
        process = self.processes["array"]
        if not wait_until(
                lambda: process.poll() is not None or is_listening(self.address, self.array_port),
                time.time() + ARRAY_START_TIMEOUT_SECONDS) or process.returncode is not None:
            raise RuntimeError(f"the array did not start; see {self.log_directory}/array")

    def wait_for_process(self, role: str, deadline: float) -> bool:
        """Return whether the process succeeded. Kill it at `deadline`."""
        process = self.processes[role]
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(max(0, deadline - time.time()))
        self.kill_processes([role])
        logging.info("%s exited with %s", role, process.returncode)
        return process.returncode == 0

    def kill_processes(self, roles: Iterable[str] | None = None) -> None:
        processes = [self.processes.pop(role) for role in list(roles or self.processes)]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    @abc.abstractmethod
    def run_series(self, steps: list[Step]) -> bool:
        """Do this machine's part of `steps`, and return whether it succeeded."""


class ScheduledMachine(Machine):
    """Takes part in each step at the step's times."""

    def pause_process(self, role: str, fault: Fault) -> None:
        for unix_time, signal_number in ((fault.start_time, signal.SIGSTOP),
                                         (fault.end_time, signal.SIGCONT)):
            sleep_until(unix_time)
            self.processes[role].send_signal(signal_number)

    def add_note(self, text: str) -> None:
        """Add `text` to the step's row in the summary."""
        logging.info("%s", text)
        with open(self.work_directory / "notes", "a") as file:
            print(text, file=file)

    def get_results_path(self, role: str) -> Path:
        return self.work_directory / f"{role}.json"

    def save_output(self, step: Step) -> None:
        """Move the step's results, and excerpts of its logs, to the output directory."""
        files = {}
        for path in [*self.work_directory.glob("*.json"), *self.work_directory.glob("notes")]:
            files[path.name] = path.read_bytes()
            path.unlink()
        files["log"] = b""
        for path in sorted(self.log_directory.iterdir()):
            log = path.read_bytes()
            os.truncate(path, 0)
            if len(log) > 2 * LOG_EXCERPT_BYTES:
                log = log[:LOG_EXCERPT_BYTES] + b"\n[...]\n" + log[-LOG_EXCERPT_BYTES:]
            files["log"] += f"==> {path.name}\n".encode() + log if log else b""
        for suffix, content in files.items():
            path = self.output_directory / f"{step.name}.{self.name}.{suffix}.gz"
            path.write_bytes(gzip.compress(content, compresslevel=6))

    @abc.abstractmethod
    def run_step(self, step: Step, next_step: Step | None) -> None:
        """Run this machine's part of `step`, or raise an error."""

    def run_series(self, steps: list[Step]) -> bool:
        """Run each step at its time, whatever became of the others. Return whether all ran."""
        failure_count = 0
        for step, next_step in itertools.zip_longest(steps, steps[1:]):
            sleep_until(step.setup_time)
            logging.info("%s: setup began %.1f s late", step.name, time.time() - step.setup_time)
            try:
                if time.time() > step.stop_time:
                    raise RuntimeError("its time has passed")
                try:
                    self.run_step(step, next_step)
                finally:
                    self.save_output(step)
            except (OSError, RuntimeError, subprocess.SubprocessError) as error:
                logging.error("%s failed: %s", step.name, error)
                failure_count += 1
        # The other hosts may still read from this machine.
        sleep_until(steps[-1].stop_time)
        print(f"series ended; failed steps: {failure_count}")
        return failure_count == 0
