"""Agents with --mount, and readers that verify its files."""

import contextlib
import mmap
import os
import random
import subprocess
import threading
from pathlib import Path

import pytest

from local_cluster import KIB

requires_fuse = pytest.mark.skipif(not os.access("/dev/fuse", os.R_OK | os.W_OK),
                                   reason="this user or machine cannot mount FUSE")


def remove_mount(directory):
    """Fail the pending requests, after which the mount holder exits."""
    for command in [["umount", "--force", "--lazy"], ["fusermount3", "-u", "-z"]]:
        if is_mounted(directory):
            subprocess.run([*command, directory], capture_output=True)


def is_mounted(directory):
    return f" {directory} " in Path("/proc/self/mountinfo").read_text()


@pytest.fixture
def start_mounted_host(cluster):
    """A function that starts a host, and returns its agent, which has a `mount_directory`."""

    def start_host(*agent_options):
        mount_directory = cluster.directory / f"mount{len(cluster.agents) + 1}"
        stack.callback(remove_mount, mount_directory)
        cluster.start_hosts(agent_options=["--mount", mount_directory, *agent_options])
        cluster.agents[-1].mount_directory = mount_directory
        return cluster.agents[-1]

    with contextlib.ExitStack() as stack:
        yield start_host


def get_image_path(cluster, image, agent=None):
    options = ["--run-directory", agent.run_directory] if agent else []
    return Path(cluster.run_command("image", "path", image, *options).stdout.strip())


class VerifyingReader(threading.Thread):
    """Compares random ranges of `path` with `content`, inside a `with` block.

    `mode` is "direct", "buffered" or "reopen". The last two drop each range from the page cache.
    """

    def __init__(self, path, content, mode, seed=0):
        super().__init__(daemon=True)
        self.read_count = 0
        self._path, self._content, self._mode = path, content, mode
        self._random = random.Random(seed)
        self._descriptor = self._open_file()
        self._is_stopping = False
        self._error = None

    def _open_file(self):
        return os.open(self._path, os.O_RDONLY | (os.O_DIRECT if self._mode == "direct" else 0))

    def run(self):
        buffer = memoryview(mmap.mmap(-1, 512 * KIB))
        try:
            while not self._is_stopping:
                length = self._random.choice([4, 32, 128, 512]) * KIB
                offset = self._random.randrange(0, len(self._content) - length + 1, 4 * KIB)
                descriptor = self._open_file() if self._mode == "reopen" else self._descriptor
                assert os.preadv(descriptor, [buffer[:length]], offset) == length
                assert bytes(buffer[:length]) == self._content[offset:offset + length], offset
                if self._mode != "direct":
                    os.posix_fadvise(descriptor, offset, length, os.POSIX_FADV_DONTNEED)
                if self._mode == "reopen":
                    os.close(descriptor)
                self.read_count += 1
        except (AssertionError, OSError) as error:
            self._error = error

    def has_read_more_than(self, read_count):
        assert self._error is None, f"{self._mode} reader: {self._error!r}"
        return self.read_count > read_count

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, exception_type, *_):
        self._is_stopping = True
        if exception_type is None:  # Otherwise, the read may wait until the mount is removed.
            self.join()
            os.close(self._descriptor)
            assert self.has_read_more_than(0)
