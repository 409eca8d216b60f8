"""Clones, links, reads and unpins the image files of one host, one version at a time."""

import contextlib
import json
import mmap
import os
import random
import time
import zlib
from pathlib import Path

from .content import IMAGE_NAMES
from .desktop import RETRY_INTERVAL_SECONDS, Desktop, RecorderOptions
from .record import FILE_SUFFIX, read_events

PAGE_SIZE = 4096
READ_LENGTHS = (PAGE_SIZE, 32 << 10, 128 << 10, 1 << 20)
MAX_OPEN_SECONDS = 1
MAX_UNPINNED_OPEN_SECONDS = 6
MAX_CLOSED_SECONDS = 3


def parse_version(path: str) -> tuple[str, int]:
    """Return the image and the version of the path IMAGE/VERSION-DIGEST.raw."""
    return Path(path).parent.name, int(Path(path).name.partition("-")[0])


class FileReader(Desktop):
    record_suffix = FILE_SUFFIX

    def __init__(self, options: RecorderOptions, index: int) -> None:
        super().__init__(options, index)
        self._holder_path = options.record_directory / f"{self.desktop_id}.holder"
        self._events = list(read_events(self._record_path))
        self._generator = random.Random(f"{options.seed} {self.desktop_id} {len(self._events)}")

    def run_boots(self) -> None:
        self.record_event("restart", host=self.options.host)
        events = [event for event in self._events if event["kind"] in ("select", "unpin")]
        if events and events[-1]["kind"] == "select":
            self._use_file(events[-1]["file"])
        while time.time() < self.options.end_time:
            if path := self._select_file(self._generator.choice(IMAGE_NAMES)):
                self._use_file(path)
            else:
                time.sleep(RETRY_INTERVAL_SECONDS)

    def _select_file(self, image: str) -> str | None:
        """Return the path of the current or of any version, or None after a refusal."""
        entries = json.loads(self._run_repository_command("list", "--json"))
        versions = [entry["version"] for entry in entries if entry["name"] == image]
        # An interrupted command can have left a pin, which would stop the prunes.
        for version in versions if self._generator.random() < 0.1 else ():
            self._release_pins(image, version)
        requested_version = self._generator.choice((None, self._generator.choice(versions)))
        method = self._generator.choice(("clone", "link", "path"))
        self._holder_path.unlink(missing_ok=True)
        start_time = time.time()
        result = self.run_bootcache([
            "image", method, f"{image}@{requested_version}" if requested_version else image,
            *([] if method == "path" else [str(self._holder_path)]),
            *([] if method == "link" else ["--json"])], "")
        if result.returncode != 0:
            self.record_event("refusal", exit_code=result.returncode,
                              diagnostics=result.stderr[:300])
            return None
        path: str = (os.readlink(self._holder_path) if method == "link"
                     else json.loads(result.stdout)["path"])
        self.record_event("select", start_time=start_time, method=method, image=image,
                          requested_version=requested_version, file=path)
        return path

    def _use_file(self, path: str) -> None:
        """Open `path` up to three times, and unpin it either during the last or after it."""
        for _ in range(self._generator.randrange(3)):
            self._read_file(path, unpins=False)
            time.sleep(self._generator.uniform(0, MAX_CLOSED_SECONDS))
        unpins = self._generator.random() < 0.5
        self._read_file(path, unpins)
        self._unpin_file(path)

    def _read_file(self, path: str, unpins: bool) -> None:
        is_direct, start_time = self._generator.random() < 0.5, time.time()
        with contextlib.ExitStack() as stack:
            try:
                descriptor = os.open(path, os.O_RDONLY | (os.O_DIRECT if is_direct else 0))
                stack.callback(os.close, descriptor)
                size = os.fstat(descriptor).st_size
            except OSError as error:
                self.record_event("open_error", start_time=start_time, errno=error.errno)
                return
            self.record_event("open", start_time=start_time, size=size, is_direct=is_direct)
            if unpins:
                self._unpin_file(path)
            end_time = time.time() + self._generator.uniform(
                0, MAX_UNPINNED_OPEN_SECONDS if unpins else MAX_OPEN_SECONDS)
            while time.time() < end_time:
                self._read_range(descriptor, size)
                time.sleep(self._generator.uniform(0, self.options.think_time))
            self.record_event("close")

    def _read_range(self, descriptor: int, size: int) -> None:
        length = self._generator.choice(READ_LENGTHS)
        offset, start_time = self._generator.randrange(0, size, PAGE_SIZE), time.time()
        with mmap.mmap(-1, length) as buffer:
            try:
                byte_count = os.preadv(descriptor, [buffer], offset)
            except OSError as error:
                self.record_event("read_error", start_time=start_time, errno=error.errno)
                return
            self.record_event("read", start_time=start_time, offset=offset, length=length,
                              checksum=zlib.crc32(buffer[:byte_count]))
        if self._generator.random() < 0.8:
            os.posix_fadvise(descriptor, offset, length, os.POSIX_FADV_DONTNEED)

    def _unpin_file(self, path: str) -> None:
        self.record_event("unpin")
        self._release_pins(*parse_version(path))

    def _release_pins(self, image: str, version: int) -> None:
        self._run_repository_command("unpin", f"{image}@{version}", "--host", self.options.host)

    def _run_repository_command(self, *arguments: str) -> str:
        return self.run_program(["image", *arguments]).stdout
