"""A read-only FUSE view of a directory, which can hang like a hard NFS mount.

While it hangs, a process that has one of its files open blocks in close, even after SIGKILL.
"""

import contextlib
import os
import re
import subprocess
import sys
import time
from pathlib import Path

import pytest

STAT_FIELDS = ("st_mode", "st_size", "st_nlink", "st_uid", "st_gid", "st_mtime")


def wait_for_fuse_mount(server, is_mounted):
    """Skip the test if the Process `server` exits because libfuse may not mount."""
    try:
        server.wait_while_running(is_mounted, "the FUSE mount")
    except AssertionError:
        if error := re.search(r"^(fuse|fusermount3?): .*", server.read_log(), re.MULTILINE):
            pytest.skip(f"this user or machine cannot mount FUSE: {error[0]}")
        raise


class FuseMount:
    def __init__(self, cluster):
        self.path = cluster.directory / "mount"
        self.path.mkdir()
        self._hang_marker = cluster.directory / "mount-hangs"
        self._server = cluster.spawn_process(
            "fuse", [sys.executable, __file__, cluster.repository, self.path, self._hang_marker]
        )
        wait_for_fuse_mount(self._server, self.path.is_mount)

    def start_hang(self):
        self._hang_marker.touch()

    def end_hang(self):
        self._hang_marker.unlink(missing_ok=True)

    def close(self):
        self.end_hang()
        subprocess.run(["fusermount3", "-u", "-z", self.path], check=True)
        self._server.kill()


@contextlib.contextmanager
def mount_repository(cluster):
    with contextlib.closing(FuseMount(cluster)) as mount:
        yield mount


def serve_directory(source_directory, mount_path, hang_marker):
    import fusepy

    class HangingFileSystem(fusepy.Operations):
        def __call__(self, operation, *arguments):
            while hang_marker.exists():
                time.sleep(0.02)
            return super().__call__(operation, *arguments)

        def getattr(self, path, descriptor=None):
            attributes = os.stat(f"{source_directory}{path}")
            return {field: getattr(attributes, field) for field in STAT_FIELDS}

        def open(self, path, flags):
            return os.open(f"{source_directory}{path}", os.O_RDONLY)

        def read(self, path, length, offset, descriptor):
            return os.pread(descriptor, length, offset)

        def release(self, path, descriptor):
            os.close(descriptor)

    fusepy.FUSE(
        HangingFileSystem(),
        str(mount_path),
        foreground=True,
        attr_timeout=0,
        entry_timeout=0,
    )


if __name__ == "__main__":
    serve_directory(*map(Path, sys.argv[1:]))
