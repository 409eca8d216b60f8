"""A real file system on a loop device, which a test can hang or fail."""

import contextlib
import ctypes
import fcntl
import os
import struct
import subprocess
import threading

import pytest

LOOP_SET_STATUS64 = 0x4C04
LOOP_GET_STATUS64 = 0x4C05
LOOP_INFO_SIZE = 232
LOOP_SIZE_LIMIT_OFFSET = 32
SYNC_FILE_RANGE_WRITE_AND_WAIT = 7
EXT4_COMMAND = ["mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-O", "^has_journal"]


class LoopDisk:
    def __init__(self, mount_directory, device_path):
        self.directory = mount_directory
        self._device_path = device_path

    @contextlib.contextmanager
    def hang_writes(self):
        subprocess.run(["fsfreeze", "--freeze", self.directory], check=True)
        try:
            yield
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", self.directory], check=True)

    @contextlib.contextmanager
    def fail_requests(self):
        """Shrink the device to one sector, so that every request to it fails with EIO."""
        self._set_size_limit(512)
        try:
            yield
        finally:
            self._set_size_limit(0)

    def fail_writeback(self, paths, timeout_seconds):
        """Write back and evict the files' pages while every request fails.

        Writeback that allocates blocks cannot be killed, and retries until the device works. A
        timer therefore ends the fault, and those pages are then not lost.
        """
        timer = threading.Timer(timeout_seconds, self._set_size_limit, [0])
        with self.fail_requests():
            timer.start()
            try:
                for path in paths:
                    write_back_and_evict(path)
            finally:
                timer.cancel()
                timer.join()

    def _set_size_limit(self, size_bytes):
        with open(self._device_path, "rb") as device:
            loop_info = bytearray(fcntl.ioctl(device, LOOP_GET_STATUS64, bytes(LOOP_INFO_SIZE)))
            struct.pack_into("Q", loop_info, LOOP_SIZE_LIMIT_OFFSET, size_bytes)
            fcntl.ioctl(device, LOOP_SET_STATUS64, loop_info)


def write_back_and_evict(path):
    """Do to the file's dirty pages what background writeback and memory pressure would."""
    with path.open("rb") as file:
        zero = ctypes.c_int64(0)
        ctypes.CDLL(None).sync_file_range(file.fileno(), zero, zero, SYNC_FILE_RANGE_WRITE_AND_WAIT)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextlib.contextmanager
def mount_loop_disk(mount_directory, size_bytes, options="defaults", file_system="ext4"):
    """Like mount_disk_image, with a new file of `size_bytes`."""
    mount_directory.parent.mkdir(parents=True, exist_ok=True)
    image_path = mount_directory.with_suffix(f".{file_system}")
    with image_path.open("wb") as image_file:
        image_file.truncate(size_bytes)
    with mount_disk_image(mount_directory, image_path, options, file_system) as disk:
        yield disk


@contextlib.contextmanager
def mount_disk_image(mount_directory, image_path, options="defaults", file_system="ext4"):
    """Yield a LoopDisk, or skip the test. Without a journal, ext4 stays writable after errors."""
    mount_directory.mkdir(parents=True)
    mkfs_command = [f"mkfs.{file_system}", "-q"]
    if file_system == "ext4":
        mkfs_command, options = EXT4_COMMAND, f"errors=continue,{options}"
    for arguments in (
        [*mkfs_command, image_path],
        ["mount", "-o", f"loop,{options}", image_path, mount_directory],
    ):
        try:
            subprocess.run(arguments, check=True, capture_output=True)
        except (FileNotFoundError, subprocess.CalledProcessError) as error:
            pytest.skip(f"this user or machine cannot loop-mount {file_system}: {error}")
    try:
        arguments = ["findmnt", "--noheadings", "--output", "SOURCE", mount_directory]
        yield LoopDisk(mount_directory, subprocess.check_output(arguments, text=True).strip())
    finally:
        subprocess.run(["umount", "--lazy", mount_directory], check=True)
