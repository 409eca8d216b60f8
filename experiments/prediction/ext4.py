"""The files of a disk image with one ext4 partition, as list_ext4 prints them."""

import dataclasses
import os
import pathlib
import posixpath
import stat
import struct
import subprocess

from model import BLOCK_SIZE

PARTITION_OFFSET = 1 << 20
MOUNT_TIME_OFFSET = PARTITION_OFFSET + 1024 + 44  # The superblock's s_mtime.
LIBRARY_DIRECTORIES = ["/usr/lib/x86_64-linux-gnu", "/usr/lib", "/usr/lib/x86_64-linux-gnu/systemd"]
PT_LOAD, PT_DYNAMIC, DT_NEEDED, DT_STRTAB = 1, 2, 1, 5


@dataclasses.dataclass
class File:
    path: str
    mode: int
    size: int
    atime: float
    ctime: int
    inode_offset: int
    extents: list[tuple[int, ...]]  # File offset, disk offset and length, in bytes.
    target: str

    def list_blocks(self, start: int = 0, end: int = 1 << 62) -> list[int]:
        """Return the indexes of the disk blocks that hold the file's bytes [start, end)."""
        blocks: list[int] = []
        for file_offset, disk_offset, length in self.extents:
            low, high = max(start - file_offset, 0), min(end - file_offset, length)
            if low < high:
                blocks += range(
                    (disk_offset + low) // BLOCK_SIZE, (disk_offset + high - 1) // BLOCK_SIZE + 1
                )
        return blocks


class FileSystem:
    def __init__(self, image_path: str) -> None:
        self.descriptor = os.open(image_path, os.O_RDONLY)
        (self.mount_time,) = struct.unpack("<I", os.pread(self.descriptor, 4, MOUNT_TIME_OFFSET))
        self.files: dict[str, File] = {}
        command = [
            str(pathlib.Path(__file__).with_name("list_ext4")),
            image_path,
            str(PARTITION_OFFSET),
        ]
        for line in subprocess.check_output(command).decode(errors="replace").split("\n")[:-1]:
            _, mode, size, atime, ctime, inode_offset, extents, target, path = line.split("\t")
            self.files[path] = File(
                path,
                int(mode),
                int(size),
                float(atime),
                int(ctime),
                int(inode_offset),
                [tuple(map(int, extent.split(":"))) for extent in extents.split()],
                target,
            )
        self.regular_files = [file for file in self.files.values() if stat.S_ISREG(file.mode)]

    def read_file(self, file: File, start: int, length: int) -> bytes:
        return b"".join(
            os.pread(self.descriptor, high - low, disk_offset + low - file_offset)
            for file_offset, disk_offset, size in file.extents
            if (low := max(start, file_offset))
            < (high := min(start + length, file_offset + size, file.size))
        )

    def resolve_path(self, path: str, remaining_link_count: int = 16) -> File | None:
        """Return the file at `path` after following symbolic links, or None."""
        current, names = "", [name for name in posixpath.normpath(path).split("/") if name]
        for position, name in enumerate(names):
            if not (file := self.files.get(f"{current}/{name}")) or not remaining_link_count:
                return None
            if stat.S_ISLNK(file.mode):
                target = file.target or self.read_file(file, 0, 4096).decode()
                path = posixpath.join(current + "/", target, *names[position + 1:])
                return self.resolve_path(path, remaining_link_count - 1)
            current = file.path
        return self.files[current]

    def get_file(self, path: str) -> File:
        if not (file := self.resolve_path(path)):
            raise FileNotFoundError(f"the image has no file '{path}'")
        return file

    def list_lookup_blocks(self, file: File) -> list[int]:
        """Return the inode blocks and directory blocks that a lookup of `file` reads."""
        blocks, path = [file.inode_offset // BLOCK_SIZE], file.path
        while path.startswith("/"):
            parent = self.files[path := path.rpartition("/")[0]]
            blocks[:0] = [parent.inode_offset // BLOCK_SIZE, *parent.list_blocks()]
        return blocks

    def list_needed_libraries(self, file: File) -> list[File]:
        """Return the files that the DT_NEEDED entries of an ELF64 file name."""
        header = self.read_file(file, 0, 4096)
        if header[:5] != b"\x7fELF\x02":
            return []
        table_offset, count = struct.unpack_from("<32xQ16xH", header)  # e_phoff and e_phnum.
        segments = list(
            struct.iter_unpack("<I4xQQ8xQ16x", self.read_file(file, table_offset, 56 * count))
        )
        entries = [
            entry
            for kind, offset, _, size in segments
            if kind == PT_DYNAMIC
            for entry in struct.iter_unpack("<QQ", self.read_file(file, offset, size))
        ]
        table_address = {tag: value for tag, value in entries}.get(DT_STRTAB, -1)
        names = [
            self.read_file(file, offset + table_address - address + value, 256)
            for kind, offset, address, size in segments
            if kind == PT_LOAD and address <= table_address < address + size
            for tag, value in entries
            if tag == DT_NEEDED
        ]
        directories = [posixpath.dirname(file.path), *LIBRARY_DIRECTORIES]
        libraries = (
            next(
                filter(
                    None,
                    (
                        self.resolve_path(directory + "/" + name.partition(b"\0")[0].decode())
                        for directory in directories
                    ),
                ),
                None,
            )
            for name in names
        )
        return list(filter(None, libraries))
