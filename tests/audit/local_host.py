"""One host of a local audit, and the faults that it can have."""

import contextlib
import os
import random
import re
import shutil
import signal
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from image_mount import remove_mount
from loop_disk import mount_loop_disk, write_back_and_evict
from processes import wait_until

from .array_server import ARRAY_FAULTS, ArrayServer
from .local_network import ARRAY_ADDRESS, NetworkCluster
from .record import FAULTS_FILE, append_event
from .volatile_disk import VolatileDisk

NON_RESTARTING_FAULTS = ("pause", "pause", "pause", "throttle", "throttle", *ARRAY_FAULTS)
RESTARTING_FAULTS = {
    "node": ("kill", "kill", "kill", "stop", "empty_disk", "old_disk", "old_disk", "corrupt_disk"),
    "agent": (("kill",) * 5 + ("stop", "host_crash", "corrupt_caches") * 2
              + ("empty_disk", "delete_overlays")),
}
NON_RESTARTING_DISK_FAULTS = ("disk_hang", "disk_hang", "disk_full") * 3
RESTARTING_DISK_FAULTS = ("failed_writeback", "failed_writeback", "disk_errors") * 3
POWER_LOSS_WEIGHT = 20
MOUNT_HOLDER_FAULT_WEIGHT = 3
OVERLAY_VERSION_OFFSET = 8
LINKED_OVERLAY_VERSION = b"\2"
AGENT_DISK_SIZE = 4 << 30
THROTTLED_PAUSE_SECONDS = 0.08
THROTTLED_RUN_SECONDS = 0.01


class LocalHost:
    """A node, an agent, an array port for each, and a recorder, in a local_cluster.Cluster."""

    def __init__(self, cluster: Any, record_directory: Path, roles: tuple[str, ...],
                 is_remote: bool, **daemon_options: list[str]) -> None:
        has_network = isinstance(cluster, NetworkCluster)
        if has_network:
            cluster.create_namespace("remote" if is_remote else "main")
        self.daemons = dict(zip(roles, cluster.register_host(
            roles, host_options=["--site", "north"] if is_remote else [], **daemon_options)))
        self.name: str = self.daemons["agent"].name
        self.is_remote = is_remote
        self.command_prefix = cluster.get_command_prefix(self.name) if has_network else []
        # Fields for the record of the agent's last fault.
        self.fault_fields: dict[str, int] = {}
        self.arrays: dict[str, ArrayServer] = {}
        self.recorder: Any = None
        self._agent_disk: Any = None
        self._volatile_disk: VolatileDisk | None = None
        self._mount_directory: Path | None = None
        self._mounts = contextlib.ExitStack()
        self._cluster = cluster
        self._record_directory = record_directory
        array_address = ARRAY_ADDRESS if has_network else "127.0.0.1"
        for role, daemon in self.daemons.items():
            daemon.arguments[:0] = self.command_prefix
            array = ArrayServer((array_address, 0), f"{self.name}/{role}", cluster.repository,
                                record_directory)
            if "--repository" not in daemon.arguments:
                daemon.arguments += ["--repository",
                                     f"nbd://{array_address}:{array.server_address[1]}"]
            self.arrays[role] = array

    def mount_agent_disk(self) -> None:
        directory = self.daemons["agent"].storage_directory
        # On a failing device, ext4 would retry a delayed allocation forever.
        self._agent_disk = self._mounts.enter_context(
            mount_loop_disk(directory, AGENT_DISK_SIZE, "nodelalloc"))
        directory.chmod(0o700)

    def mount_volatile_disk(self, file_system: str) -> None:
        self._volatile_disk = VolatileDisk(self.daemons["agent"].storage_directory, file_system)
        self._mounts.callback(self._volatile_disk.close)

    def enable_image_files(self) -> None:
        self._mount_directory = self._cluster.directory / self.name / "images"
        self.daemons["agent"].arguments += ["--mount", self._mount_directory]
        self._mounts.callback(self._remove_image_mount)

    def set_catalog_directory(self, directory: Path) -> None:
        for array in self.arrays.values():
            array.catalog_directory = directory

    def list_fault_kinds(self, role: str, may_restart: bool) -> list[str]:
        """Return the possible faults of the daemon `role`, each as often as its weight."""
        kinds = [*NON_RESTARTING_FAULTS, *(RESTARTING_FAULTS[role] if may_restart else ())]
        if role == "agent" and self._agent_disk:
            kinds += [*NON_RESTARTING_DISK_FAULTS, *(RESTARTING_DISK_FAULTS if may_restart else ())]
        if role == "agent" and self._volatile_disk and may_restart:
            kinds += ["power_loss"] * POWER_LOSS_WEIGHT
        if role == "agent" and self._mount_directory:
            kinds += ["kill_mount_holder"] * MOUNT_HOLDER_FAULT_WEIGHT
        return kinds

    def start_recorder(self, options: list[object]) -> None:
        self.recorder = self._cluster.spawn_process(f"{self.name}-recorder", [
            "setsid", Path(__file__).with_name("run"), "record", "--host", self.name, *options,
            "--run-directory", self.daemons["agent"].run_directory,
            "--data-directory", self.daemons["agent"].data_directory,
            "--record-directory", self._record_directory])

    def close(self) -> None:
        for array in self.arrays.values():
            array.shutdown()
            array.server_close()
        self._mounts.close()

    def record_unexpected_exit(self, role: str) -> None:
        append_event(self._record_directory / FAULTS_FILE, "unexpected_exit",
                     start_time=time.time(), target=f"{self.name}/{role}",
                     exit_code=self.daemons[role].wait_for_exit())

    @contextlib.contextmanager
    def inject_fault(self, kind: str, role: str, generator: random.Random) -> Iterator[None]:
        """Keep the fault `kind` active on the daemon `role` during the `with` block."""
        daemon = self.daemons[role]
        if kind in ARRAY_FAULTS:
            self.arrays[role].fault = kind
            yield
            self.arrays[role].fault = None
        elif kind == "pause":
            daemon.pause()
            yield
            daemon.resume()
        elif kind == "throttle":
            with throttle_daemon(daemon):
                yield
        elif kind == "disk_hang":
            with self._agent_disk.hang_writes():
                yield
        elif kind == "disk_full":
            with fill_file_system(daemon.storage_directory):
                yield
        elif kind == "disk_errors":
            with self._start_agent_with_disk_errors():
                yield
        elif kind == "kill_mount_holder":
            process_ids = self._kill_mount_holders()
            wait_until(lambda: set(self._list_mount_holders()) - process_ids, "a new mount holder")
            yield
        elif kind == "power_loss":
            self._cut_power(generator)
            yield
            self._start_daemon(role)
            self._restart_recorder(resume_boots=True)
        elif kind == "failed_writeback":
            self._lose_dirty_pages()
            yield
            self._terminate_daemon(role, is_graceful=generator.random() < 0.5)
            self._start_daemon(role)
            self._restart_recorder(resume_boots=False)
        else:
            self._terminate_daemon(role, is_graceful=kind == "stop")
            if kind == "host_crash":
                self.recorder.kill()
            modify_storage(kind, daemon.storage_directory, generator)
            yield
            self._start_daemon(role)
            if role == "agent" and kind not in ("kill", "stop", "corrupt_caches"):
                self._restart_recorder(resume_boots=kind == "host_crash")

    @contextlib.contextmanager
    def _start_agent_with_disk_errors(self) -> Iterator[None]:
        """Restart the agent on a disk that fails every request, but has lost nothing."""
        agent = self.daemons["agent"]
        self._terminate_daemon("agent", is_graceful=False)
        for path in filter(Path.is_file, agent.storage_directory.rglob("*")):
            write_back_and_evict(path)
        with self._agent_disk.fail_requests():
            agent.spawn()
            yield
        if not agent.is_running() and agent.wait_for_exit() == 1:
            agent.spawn()
        self._wait_for_start("agent")

    def _cut_power(self, generator: random.Random) -> None:
        """The agent's threads stop inside their system calls, and never see the disk's errors."""
        assert self._volatile_disk
        agent = self.daemons["agent"]
        agent.send_signal(signal.SIGSTOP)
        with contextlib.suppress(ProcessLookupError):  # The recorder has finished.
            os.killpg(self.recorder.pid, signal.SIGKILL)
        self._volatile_disk.cut_power(generator)
        self._terminate_daemon("agent", is_graceful=False)
        if self._mount_directory:
            self._remove_image_mount()
        shutil.rmtree(agent.run_directory)
        self._volatile_disk.restore_power()
        self.fault_fields = {"linked_overlay_count": sum(
            map(is_linked_overlay, agent.storage_directory.glob("desktops/*.overlay*")))}

    def _list_mount_holders(self) -> Iterator[int]:
        """Yield the ID of each `bootcache hold-mount` that this host's agent has started."""
        for path in Path("/proc").glob("[0-9]*/cmdline"):
            with contextlib.suppress(OSError):
                arguments = path.read_text(errors="replace").split("\0")
                if {"hold-mount", str(self.daemons["agent"].run_directory)} <= set(arguments):
                    yield int(path.parent.name)

    def _kill_mount_holders(self) -> set[int]:
        process_ids = set(self._list_mount_holders())
        for process_id in process_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)
        return process_ids

    def _remove_image_mount(self) -> None:
        self._kill_mount_holders()
        remove_mount(self._mount_directory)

    def _lose_dirty_pages(self) -> None:
        """The agent is paused meanwhile, so that none of its own calls gets the error."""
        agent = self.daemons["agent"]
        agent.pause()
        paths = list(agent.storage_directory.glob("desktops/*.overlay*"))
        self._agent_disk.fail_writeback(paths, timeout_seconds=1)
        agent.resume()

    def _start_daemon(self, role: str) -> None:
        self.daemons[role].spawn()
        self._wait_for_start(role)

    def _wait_for_start(self, role: str) -> None:
        """Like systemd, retry after exit code 1: a daemon may be unable to read any catalog."""
        daemon = self.daemons[role]

        def poll_daemon() -> bool:
            if not daemon.is_running():
                if daemon.wait_for_exit() != 1 or "catalog" not in daemon.read_log():
                    self.record_unexpected_exit(role)
                time.sleep(0.5)
                daemon.spawn()
            return "daemon_ready" in daemon.read_log()

        wait_until(poll_daemon, f"the {role} of {self.name} to start")

    def _terminate_daemon(self, role: str, is_graceful: bool) -> None:
        daemon = self.daemons[role]
        was_running = daemon.is_running()
        daemon.send_signal(signal.SIGTERM if is_graceful else signal.SIGKILL)
        if daemon.wait_for_exit() not in (0, 1, -signal.SIGKILL) or not was_running:
            self.record_unexpected_exit(role)

    def _restart_recorder(self, resume_boots: bool) -> None:
        # Guests whose writes were lost try to reconnect meanwhile, and must get no data.
        time.sleep(0 if resume_boots else 1.5)
        self.recorder.kill()
        self.recorder.arguments.append("--resume-boots" if resume_boots else "--no-resume-boots")
        record_sizes = {path: path.stat().st_size
                        for path in self._record_directory.glob(f"{self.name}-*.jsonl")}
        self.recorder.spawn()
        self.recorder.wait_for_log("recorder_ready")
        if not resume_boots:
            # Otherwise the recorder that follows a host_crash would resume the discarded boots.
            wait_until(lambda: all(has_recorded_reset(*entry) for entry in record_sizes.items()),
                       f"the recorder of {self.name} to reset its desktops")


def has_recorded_reset(path: Path, offset: int) -> bool:
    """Return whether a desktop's record ends its boot with an event after `offset`."""
    with path.open("rb") as file:
        file.seek(offset)
        return re.search(rb'"kind":"(create|power_off|restart)"', file.read()) is not None


def is_linked_overlay(path: Path) -> bool:
    """Return whether the overlay has format 2 and a journal ID."""
    with path.open("rb") as file:
        header = file.read(16)[OVERLAY_VERSION_OFFSET:]
    return header.startswith(LINKED_OVERLAY_VERSION) and any(header[4:])


@contextlib.contextmanager
def throttle_daemon(daemon: Any) -> Iterator[None]:
    """Pause `daemon` repeatedly, each time for much less than the heartbeat timeout."""
    is_finished = threading.Event()

    def pause_repeatedly() -> None:
        while not is_finished.wait(THROTTLED_RUN_SECONDS):
            daemon.send_signal(signal.SIGSTOP)
            time.sleep(THROTTLED_PAUSE_SECONDS)
            daemon.resume()

    thread = threading.Thread(target=pause_repeatedly)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


@contextlib.contextmanager
def fill_file_system(directory: Path) -> Iterator[None]:
    with tempfile.TemporaryFile(dir=directory) as file:
        with contextlib.suppress(OSError):  # ext4 keeps what it has allocated before ENOSPC.
            os.posix_fallocate(file.fileno(), 0, AGENT_DISK_SIZE)
        yield


def modify_storage(kind: str, directory: Path, generator: random.Random) -> None:
    """Apply the fault `kind` to the storage `directory` of a stopped daemon."""
    if kind == "empty_disk":
        # A hook can queue a stop meanwhile, and a mount point cannot be removed.
        for _ in range(2):
            shutil.rmtree(directory, ignore_errors=True)
    elif kind == "old_disk":
        # Exchanges the disk with the one that the previous such fault took out.
        spare, removed = directory.with_suffix(".spare"), directory.with_suffix(".removed")
        spare.mkdir(mode=0o700, exist_ok=True)
        directory.rename(removed)
        spare.rename(directory)
        removed.rename(spare)
    elif kind == "delete_overlays":
        for path in directory.glob("desktops/*.overlay*"):
            path.unlink()
    elif kind in ("corrupt_disk", "corrupt_caches"):
        for path in filter(Path.is_file, sorted(directory.rglob("*"))):
            if path.is_relative_to(directory / "desktops"):
                continue
            with path.open("r+b") as file:
                for _ in range(20):
                    file.seek(generator.randint(0, path.stat().st_size))
                    file.write(generator.randbytes(8))
