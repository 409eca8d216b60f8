"""Measures the delays that a busy machine causes a daemon, and records them as its faults."""

import contextlib
import http.client
import threading
import time
from pathlib import Path
from typing import Any, NamedTuple

from processes import TIMEOUT_SECONDS

from .coverage import fetch_text
from .record import FAULTS_FILE, append_event

SAMPLE_INTERVAL_SECONDS = 0.2
# A silence that reaches the shortest heartbeat timeout, 0.6 s, delays some sample by this much.
MIN_DELAY_SECONDS = 0.3
STARVATION_FAULTS = ("unresponsive", "cpu_starvation", "disk_starvation")


class ThreadSample(NamedTuple):
    time: float
    run_queue_seconds: float
    run_count: int
    is_in_disk_wait: bool


def sample_thread(directory: Path) -> ThreadSample:
    _, run_queue_nanoseconds, run_count = map(int, (directory / "schedstat").read_bytes().split())
    state = (directory / "stat").read_bytes().rpartition(b")")[2].split()[0]
    return ThreadSample(time.time(), run_queue_nanoseconds / 1e9, run_count, state == b"D")


class StarvationMonitor:
    """Monitors the local_cluster.Daemon `daemon`, also through its restarts."""

    def __init__(self, name: str, daemon: Any, record_directory: Path) -> None:
        self._name = name
        self._daemon = daemon
        self._path = record_directory / FAULTS_FILE
        self._samples: dict[Path, list[ThreadSample]] = {}

    def run_until(self, is_finished: threading.Event) -> None:
        previous_time = time.time()
        while not is_finished.wait(SAMPLE_INTERVAL_SECONDS):
            with contextlib.suppress(OSError, http.client.HTTPException):
                self._check_threads()
                fetch_text(self._daemon.metrics_port.address, "/health/live", TIMEOUT_SECONDS)
            # This includes delays of this process, which serves the daemon's array reads.
            start_time, previous_time = previous_time, time.time()
            if previous_time - start_time >= SAMPLE_INTERVAL_SECONDS + MIN_DELAY_SECONDS:
                self._record_fault("unresponsive", start_time)

    def _check_threads(self) -> None:
        """Compare each thread with its last sample but one."""
        previous_samples, self._samples = self._samples, {}
        for directory in Path(f"/proc/{self._daemon.pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                samples = [*previous_samples.get(directory, [])[-2:], sample_thread(directory)]
                self._samples[directory] = samples
                first, last = samples[0], samples[-1]
                # The kernel adds a wait for a core only when it ends.
                delay = last.run_queue_seconds - first.run_queue_seconds
                if delay >= MIN_DELAY_SECONDS:
                    self._record_fault("cpu_starvation", min(first.time, samples[-2].time - delay))
                elif (first.is_in_disk_wait and first.run_count == last.run_count
                      and last.time - first.time >= MIN_DELAY_SECONDS):
                    self._record_fault("disk_starvation", first.time)

    def _record_fault(self, kind: str, start_time: float) -> None:
        append_event(self._path, kind, target=self._name, start_time=start_time)
