"""The disk contents in tests/fixtures. Committed archives depend on them, so they never change."""

import hashlib
import subprocess

from processes import PROJECT_DIRECTORY

ARCHIVES = sorted((PROJECT_DIRECTORY / "tests/fixtures").glob("*.tar.xz"))
BLOCK_SIZE = 65536
DATA_BLOCK_COUNT = 320
PROFILE_BLOCK_INDEXES = range(0, DATA_BLOCK_COUNT, 10)

# Pairs of offset and data, in order. Data that is all zeroes is sent as a zero request.
WRITES = [
    (0, b"boot" * 1024),
    (BLOCK_SIZE - 3, b"unaligned"),
    (3 * BLOCK_SIZE, bytes(range(256)) * 768),
    (4 * BLOCK_SIZE, bytes(8192)),
    (512, b"overwritten"),
    (10 * BLOCK_SIZE, bytes(2 * BLOCK_SIZE)),
    ((DATA_BLOCK_COUNT + 1) * BLOCK_SIZE, b"in a hole"),
]


def extract_archive(archive_path, directory, *tar_arguments):
    subprocess.run(["tar", "--extract", "--no-same-owner", "--file", archive_path,
                    "--directory", directory, *tar_arguments], check=True)


def make_version_bytes(version):
    """Return distinct, compressible blocks for NAME@VERSION, then a hole and a short last block."""
    blocks = [
        hashlib.sha256(f"{version} {index}".encode()).digest() * (BLOCK_SIZE // 32)
        for index in range(DATA_BLOCK_COUNT)
    ]
    return b"".join(blocks) + bytes(4 * BLOCK_SIZE) + b"last" * 128


def make_written_disk_bytes():
    disk = bytearray(make_version_bytes("office@1"))
    for offset, data in WRITES:
        disk[offset:offset + len(data)] = data
    return disk


# Each desktop's guest has written, and then had these steps of HookGuest. Not in 0.1.0.
GUEST_HISTORIES = {
    "running": "",
    "off": "stopped release:shutdown",
    "saved": "stopped release:saved",
    "resuming": "stopped release:saved restore prepare open",
    "starting": "stopped release:shutdown prepare open",
}


# The remainder describes the directory `power-loss` of the archives from 0.5.0.
LARGE_BLOCK_COUNT = 17000  # More than a stored profile of format 1 can list.
LARGE_DATA_BLOCK_INDEXES = [5, 9000, 16999]
LEARNED_BLOCK_INDEXES = range(3, DATA_BLOCK_COUNT, 7)
KERNEL_START_BYTES = b"the first bytes of the kernel"


def make_small_version_bytes(version):
    return make_version_bytes(version)[:16 * BLOCK_SIZE]


def make_kernel_bytes(version):
    return KERNEL_START_BYTES + make_small_version_bytes(version)


def find_kernel_blocks(disk_path):
    """Return the indexes of the blocks that contain no other file."""
    start = disk_path.read_bytes().index(KERNEL_START_BYTES)
    end = start + len(make_kernel_bytes("patched@1"))
    return range(-(-start // BLOCK_SIZE), end // BLOCK_SIZE)
