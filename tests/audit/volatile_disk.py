"""A file system on a block device with a volatile write cache.

The device is a loop device whose file is on a second, outer file system. The outer page cache is
the write cache: only a flush of the device syncs it, and a shutdown of that file system drops it.
"""

import contextlib
import ctypes
import fcntl
import os
import random
import struct
import subprocess
from pathlib import Path

from image_mount import is_mounted
from processes import wait_until

from .local_network import run_program

DEVICE_SIZE = 2 << 30
IOC_SHUTDOWN = 0x8004587D
GOING_FLAGS_NOLOGFLUSH = 2
SYNC_FILE_RANGE_WRITE_AND_WAIT = 7
WRITEBACK_RANGE_LENGTH = 64 << 10


def shut_down_file_system(directory: Path) -> None:
    if not is_mounted(directory):
        raise ValueError(f"{directory=} is not a mount point")
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, IOC_SHUTDOWN, struct.pack("I", GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


def create_sparse_file(path: Path, size: int) -> None:
    with path.open("wb") as file:
        file.truncate(size)


class VolatileDisk:
    def __init__(self, directory: Path, file_system: str) -> None:
        self._directory = directory
        self._outer_directory = directory.with_suffix(".outer")
        self._outer_image = directory.with_suffix(".image")
        self._device_image = self._outer_directory / "device"
        for path in (directory, self._outer_directory):
            path.mkdir(parents=True)
        create_sparse_file(self._outer_image, 2 * DEVICE_SIZE)
        run_program("mkfs.ext4", "-q", self._outer_image)
        self._mount_image(self._outer_image, self._outer_directory)
        create_sparse_file(self._device_image, DEVICE_SIZE)
        run_program(f"mkfs.{file_system}", "-q", self._device_image)
        self._mount_image(self._device_image, directory)
        directory.chmod(0o700)
        for path in (directory, self._outer_directory):
            run_program("sync", "--file-system", path)

    def cut_power(self, generator: random.Random) -> None:
        """Drop the page cache and the write cache, at random after parts of both were written."""
        if generator.random() < 0.5:
            for path in sorted(self._directory.glob("desktops/*.overlay*")):
                self._write_back_ranges(path, generator)
            self._write_back_ranges(self._device_image, generator)
            # This commits the outer file system's allocations for those ranges.
            with (self._outer_directory / "commit").open("wb") as file:
                os.fsync(file.fileno())
        shut_down_file_system(self._outer_directory)
        with contextlib.suppress(OSError):  # XFS shuts itself down at its log's first error.
            shut_down_file_system(self._directory)

    def restore_power(self) -> None:
        """Precondition: every process that used the disk has been killed."""
        self.unmount_disk()
        self._mount_image(self._outer_image, self._outer_directory)
        self._mount_image(self._device_image, self._directory)

    def unmount_disk(self) -> None:
        for path in filter(is_mounted, (self._directory, self._outer_directory)):
            wait_until(lambda: not subprocess.run(["umount", path], capture_output=True).returncode,
                       f"the unmount of {path}")

    def close(self) -> None:
        self.unmount_disk()
        self._outer_image.unlink()

    def _mount_image(self, image: Path, directory: Path) -> None:
        run_program("mount", "-o", "loop,discard", image, directory)

    def _write_back_ranges(self, path: Path, generator: random.Random) -> None:
        """Write a random half of the dirty ranges of `path`, without a flush."""
        sync_file_range = ctypes.CDLL(None).sync_file_range
        try:
            file = path.open("rb")
        except FileNotFoundError:  # A call that the stopped agent had started has removed it.
            return
        with file:
            for offset in range(0, os.fstat(file.fileno()).st_size, WRITEBACK_RANGE_LENGTH):
                if generator.random() < 0.5:
                    sync_file_range(file.fileno(), ctypes.c_int64(offset),
                                    ctypes.c_int64(WRITEBACK_RANGE_LENGTH),
                                    SYNC_FILE_RANGE_WRITE_AND_WAIT)
