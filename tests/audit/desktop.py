"""Boots one desktop repeatedly, and records what its guests send and receive."""

import contextlib
import ctypes
import dataclasses
import multiprocessing
import random
import signal
import subprocess
import sys
import time
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .content import BLOCK_SIZE, IMAGE_NAMES, SECTOR_SIZE, compute_sector_checksums
from .disk_client import DiskClient, Reply, get_remaining_seconds
from .marker_client import MarkerClient
from .nbd_client import NbdClient
from .record import DESKTOP_SUFFIX, Request, append_event, read_events
from .vhost_user_client import VhostUserClient
from .workload import Workload

TIMEOUT_SECONDS = 120
RETRY_INTERVAL_SECONDS = 0.2
# A guest that aborts its connection does so when a batch takes this long, and at random.
ABORT_TIMEOUT_SECONDS = 0.2
ABORT_PROBABILITY = 0.005
PR_SET_PDEATHSIG = 1
CLIENT_FACTORIES: dict[str, Callable[[str], DiskClient]] = {
    "nbd": NbdClient,
    "vhost-user": VhostUserClient,
}


@dataclasses.dataclass(frozen=True)
class RecorderOptions:
    bootcache: Path
    host: str
    run_directory: Path
    data_directory: Path
    record_directory: Path
    end_time: float
    seed: int = 1
    desktop_count: int = 4
    storm_interval: float = 5.0
    think_time: float = 0.02
    resume_boots: bool = False
    is_upgrade: bool = False
    stress_writes: bool = False
    probe_boots: bool = False
    image_files: bool = False


class Desktop:
    """Boots one desktop repeatedly, at multiples of `storm_interval` on the wall clock."""

    record_suffix = DESKTOP_SUFFIX

    def __init__(self, options: RecorderOptions, index: int, is_volatile: bool = False) -> None:
        self.options = options
        self.is_volatile = is_volatile
        self.desktop_id = f"{options.host}-{index}"
        self.frontend = "nbd" if is_volatile else list(CLIENT_FACTORIES)[index % 2]
        self.image = IMAGE_NAMES[index // 2 % len(IMAGE_NAMES)]
        self._record_path = options.record_directory / f"{self.desktop_id}{self.record_suffix}"

    def record_event(self, kind: str, **fields: Any) -> None:
        append_event(self._record_path, kind, **fields)

    def run_program(
        self, arguments: list[str], input_text: str = ""
    ) -> "subprocess.CompletedProcess[str]":
        return subprocess.run([str(self.options.bootcache), *arguments], input=input_text,
                              capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    def run_bootcache(
        self, arguments: list[str], input_text: str
    ) -> "subprocess.CompletedProcess[str]":
        return self.run_program([*arguments, "--run-directory", str(self.options.run_directory)],
                                input_text)

    def run_command(
        self, command: str, *arguments: str, input_text: str = ""
    ) -> "subprocess.CompletedProcess[str]":
        return self.run_bootcache(["desktop", command, self.desktop_id, *arguments], input_text)

    def start_process(self, function: Callable[[], object]) -> multiprocessing.Process:
        """Run `function` in a child that dies with this process and records any exception."""

        def run_child() -> None:
            ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
            try:
                function()
            except Exception as error:
                self.record_event("failure", message=repr(error))
                raise

        process = multiprocessing.Process(target=run_child)
        process.start()
        return process

    def run_boots(self) -> None:
        boot_count, address, written_blocks = self._read_own_record()
        # For an interrupted boot, `desktop create` would replace a lost desktop with a new one.
        if written_blocks is None:
            address = self.create_desktop()
        while boot_count == 0 or written_blocks or time.time() < self.options.end_time:
            boot_count += 1
            generator = random.Random(f"{self.options.seed} {self.desktop_id} {boot_count}")
            if written_blocks is None:
                self.record_event("power_off")
                self._discard_writes(generator)
                time.sleep(-time.time() % self.options.storm_interval)
            # The agent identifies a client by its process, so each boot has its own, as with QEMU.
            self.start_process(
                lambda: Guest(self, address, generator).run_boot(written_blocks)).join()
            written_blocks = None
        self.record_event("power_off")
        self._retry_command("reset")

    def create_desktop(self) -> str:
        return self._retry_command("create", "--image", self.image, "--frontend", self.frontend,
                                   *(["--volatile-writes"] if self.is_volatile else []))

    def _discard_writes(self, generator: random.Random) -> None:
        if generator.random() < 0.2:
            self.run_command("delete")
            self.create_desktop()
        self._retry_command("reset")

    def _retry_command(self, command: str, *arguments: str, input_text: str = "") -> str:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (result := self.run_command(command, *arguments, input_text=input_text)).returncode:
            if result.returncode != 1 or time.monotonic() > deadline:
                raise RuntimeError(f"desktop {command}: code={result.returncode} {result.stderr}")
            time.sleep(RETRY_INTERVAL_SECONDS)
        return result.stdout.strip()

    def _read_own_record(self) -> tuple[int, str, set[int] | None]:
        """Return the boot count, the last boot's address, and its written blocks if interrupted."""
        boot_count, address = 0, ""
        written_blocks: set[int] | None = None
        for event in read_events(self._record_path):
            boot_count += event["kind"] in ("boot", "recovery")
            if event["kind"] == "boot":
                address, written_blocks = event["address"], set()
            elif event["kind"] == "power_off":
                written_blocks = None
            elif event["kind"] in ("submit", "abort") and written_blocks is not None:
                for request in map(Request._make, event["requests"]):
                    if request.is_modifying():
                        written_blocks.update(request.list_units(BLOCK_SIZE))
        return boot_count, address, written_blocks


class Guest:
    """The client of one boot."""

    def __init__(self, desktop: Desktop, address: str, generator: random.Random) -> None:
        self._desktop = desktop
        self._address = address
        self._generator = generator
        self._client = CLIENT_FACTORIES[desktop.frontend](address)
        # Release 0.1 can apply a closed connection's write after a later one.
        self._aborts_connections = (self._client.supports_abort and generator.random() < 0.7
                                    and not desktop.options.is_upgrade)

    def start_boot(self, **fields: Any) -> int:
        """Open the disk, record the boot with `fields`, and return the disk's size."""
        desktop, start_time = self._desktop, time.time()
        disk_size = self._connect_client(time.monotonic() + TIMEOUT_SECONDS)
        desktop.record_event("boot", start_time=start_time, host=desktop.options.host,
                             size=disk_size, image=desktop.image, frontend=desktop.frontend,
                             address=self._address, is_volatile=desktop.is_volatile, **fields)
        self._record_first_sector()
        return disk_size

    def run_boot(self, written_blocks: set[int] | None) -> None:
        """Start a boot or, given its `written_blocks`, resume one that a host crash interrupted."""
        desktop, options = self._desktop, self._desktop.options
        start_time = time.time()
        if written_blocks is None:
            disk_size = self.start_boot()
        elif desktop.is_volatile and not MarkerClient(self._address, TIMEOUT_SECONDS).open_disk():
            desktop.record_event("refusal")
            return
        else:
            disk_size = self._connect_client(time.monotonic() + TIMEOUT_SECONDS)
            self._record_recovery(written_blocks, disk_size)
            self._record_first_sector()
        duration = (self._generator.choice((1, 1, 2, 6)) - 0.15) * options.storm_interval
        end_time = min(start_time + duration, options.end_time)
        # Over vhost-user, release 0.1 drops the bytes past the end of an unaligned image.
        writes_last_sector = desktop.frontend == "nbd" or not options.is_upgrade
        workload = Workload(self._generator, self._client, disk_size, writes_last_sector,
                            options.stress_writes)
        for batch in workload.generate_batches(desktop.image):
            self._record_batch(batch, workload if self._aborts_connections else None)
            if time.time() > end_time:
                return
            if self._generator.random() < 0.002:
                self._attempt_reset()
            if len(batch) > 1:
                time.sleep(self._generator.uniform(0, 2 * options.think_time))

    def _record_first_sector(self) -> None:
        """Read the sector by which the checker identifies the revision, until that succeeds."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while isinstance(self._record_batch([Request("read", 0, SECTOR_SIZE)])[0], str):
            time.sleep(min(RETRY_INTERVAL_SECONDS, get_remaining_seconds(deadline)))

    def _attempt_reset(self) -> None:
        result = self._desktop.run_command(self._generator.choice(("reset", "delete")))
        self._desktop.record_event("reset_in_use", exit_code=result.returncode)
        if result.returncode == 0:
            self._desktop.create_desktop()
            sys.exit()

    def _record_recovery(self, written_blocks: set[int], disk_size: int) -> None:
        blocks = []
        for block_index in sorted(written_blocks):
            offset = block_index * BLOCK_SIZE
            request = Request("read", offset, min(BLOCK_SIZE, disk_size - offset))
            deadline = time.monotonic() + TIMEOUT_SECONDS
            while isinstance(reply := self._execute_batch([request], {})[0], str):
                self._desktop.record_event("recovery_error", message=reply)
                time.sleep(min(RETRY_INTERVAL_SECONDS, get_remaining_seconds(deadline)))
            blocks.append((block_index, compute_sector_checksums(reply)))
        self._desktop.record_event("recovery", size=disk_size, blocks=blocks)

    def _record_batch(self, batch: list[Request], workload: Workload | None = None) -> list[Reply]:
        """Run `batch`. With a `workload`, abort the connection if the agent is slow."""
        self._desktop.record_event("submit", requests=batch)
        early_replies: dict[int, Reply] = {}
        overwrites = self._run_until_abort(batch, early_replies, workload) if workload else []
        replies = self._execute_batch(batch + overwrites, early_replies)
        results = [reply if isinstance(reply, str) else zlib.crc32(reply) for reply in replies]
        self._desktop.record_event("complete", results=results)
        if overwrites:
            self._record_batch([Request("read", item.offset, item.length) for item in overwrites])
        return replies

    def _run_until_abort(
        self, batch: list[Request], replies: dict[int, Reply], workload: Workload
    ) -> list[Request]:
        """Add to `replies`. After an abort, return the writes that replace the aborted one."""
        timeout = 0 if self._generator.random() < ABORT_PROBABILITY else ABORT_TIMEOUT_SECONDS
        try:
            replies.update(self._client.execute_requests(dict(enumerate(batch)),
                                                         time.monotonic() + timeout))
        except ConnectionError as error:
            self._recover_connection(error, time.monotonic() + TIMEOUT_SECONDS)
        except TimeoutError:
            writes = workload.make_overwritten_write(batch)
            aborted_writes, overwrites = writes[:1], writes[1:]
            self._desktop.record_event("abort", writes=aborted_writes, requests=overwrites)
            self._abort_connection([])
            # It has its own connection, because an undeliverable reply would end that early.
            self._abort_connection(aborted_writes)
            return overwrites
        return []

    def _abort_connection(self, writes: list[Request]) -> None:
        self._client.abort_connection(writes, time.monotonic() + ABORT_TIMEOUT_SECONDS / 2)
        disk_size = self._connect_client(time.monotonic() + TIMEOUT_SECONDS)
        self._desktop.record_event("reconnect", size=disk_size)

    def _execute_batch(self, batch: list[Request], replies: dict[int, Reply]) -> list[Reply]:
        """Complete `replies`. Like QEMU with werror=stop, repeat each failed write or flush."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            self._wait_for_replies(batch, replies, deadline)
            failed_slots = [slot for slot, reply in replies.items()
                            if isinstance(reply, str) and batch[slot].operation != "read"]
            if not failed_slots:
                return [replies[slot] for slot in range(len(batch))]
            for slot in failed_slots:
                self._desktop.record_event("retry", request=batch[slot], message=replies.pop(slot))
            time.sleep(min(RETRY_INTERVAL_SECONDS, get_remaining_seconds(deadline)))

    def _wait_for_replies(
        self, batch: list[Request], replies: dict[int, Reply], deadline: float
    ) -> None:
        while len(replies) < len(batch):
            pending = {slot: request for slot, request in enumerate(batch) if slot not in replies}
            try:
                replies.update(self._client.execute_requests(pending, deadline))
            except ConnectionError as error:
                self._recover_connection(error, deadline)

    def _recover_connection(self, error: ConnectionError, deadline: float) -> None:
        self._desktop.record_event("disconnect", message=str(error))
        if self._generator.random() < 0.3:
            time.sleep(1)
            self._attempt_reset()
        self._desktop.record_event("reconnect", size=self._connect_client(deadline))

    def _connect_client(self, deadline: float) -> int:
        while time.monotonic() < deadline - 1:
            with contextlib.suppress(ConnectionError):
                return self._client.connect(deadline)
            time.sleep(RETRY_INTERVAL_SECONDS)
        return self._client.connect(deadline)
