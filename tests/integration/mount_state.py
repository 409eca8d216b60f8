"""Access to the shared memory of docs/formats/mount-state.md."""

import contextlib
import os
import socket
import struct

DIRECTORY_RANGE = slice(4096, 8192)
REQUESTS_OFFSET = 2138112
OPEN_FILES_OFFSET = 4235264
ENTRY_SIZE = 128
FUSE_READ = 15


@contextlib.contextmanager
def open_mount_state(agent):
    """Yield the memory file that the holder of `agent`'s mount keeps."""
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(agent.run_directory / "_mount"))
        device, state = (socket.recv_fds(connection, 1, 1)[1][0] for _ in range(2))
    os.close(device)
    with open(state, "r+b", buffering=0) as file:
        yield file


def read_mount_state(file):
    return os.pread(file.fileno(), os.fstat(file.fileno()).st_size, 0)


def has_pending_read(state_bytes):
    headers = (struct.unpack_from("<II", state_bytes, offset)
               for offset in range(REQUESTS_OFFSET, OPEN_FILES_OFFSET, ENTRY_SIZE))
    return any(length > 0 and opcode == FUSE_READ for length, opcode in headers)
