"""Usage: evidence.py DIRECTORY IMAGE BOOT_NUMBER...

Predict a boot from DIRECTORY/IMAGE.raw alone, and evaluate the plans on recorded boots.
"""

import re
import stat
import sys
from collections.abc import Iterator

from ext4 import PARTITION_OFFSET, File, FileSystem
from model import (
    BLOCK_SIZE,
    OUTCOME_COLUMNS,
    Boot,
    NamedPlan,
    Reads,
    build_window_reads,
    load_boot,
    print_row,
    score_plan,
    simulate_boot,
)

# Blocks (forward, backward). HOST_WINDOW and NODE_WINDOW are those of a leader in release 0.4.0.
HOST_WINDOW, NODE_WINDOW, SHALLOW_WINDOW = (24, 8), (96, 64), (8, 2)
SECONDS_PER_DAY = 86400


def list_loader_blocks(file_system: FileSystem) -> list[int]:
    """Return GRUB's blocks, and those of the first kernel and initrd that grub.cfg names."""
    configuration = file_system.get_file("/boot/grub/grub.cfg")
    text = file_system.read_file(configuration, 0, configuration.size).decode()
    files = [file for file in file_system.regular_files if file.path.startswith("/boot/grub/")]
    files += [
        file_system.get_file(re.findall(rf"^\s*{command}\s+(\S+)", text, re.M)[0])
        for command in ("linux", "initrd")
    ]
    return [
        *range(PARTITION_OFFSET // BLOCK_SIZE),
        *file_system.files["<descriptors>"].list_blocks(),
        *list_file_blocks(file_system, files),
    ]


def list_metadata_blocks(file_system: FileSystem) -> list[int]:
    return sorted(
        {
            index
            for file in file_system.files.values()
            for index in [
                file.inode_offset // BLOCK_SIZE,
                *([] if stat.S_ISREG(file.mode) else file.list_blocks()),
            ]
        }
    )


def list_file_blocks(
    file_system: FileSystem, files: list[File], head_size: int = 1 << 62
) -> list[int]:
    return [
        index
        for file in files
        for index in file_system.list_lookup_blocks(file) + file.list_blocks(0, head_size)
    ]


def list_accessed_files(file_system: FileSystem, start_time: float) -> list[File]:
    return sorted(
        (file for file in file_system.files.values() if file.atime >= start_time),
        key=lambda file: file.atime,
    )


def add_libraries(file_system: FileSystem, files: list[File]) -> list[File]:
    """Return `files`, each followed by its transitive ELF dependencies that are not yet listed."""
    result, stack = {}, list(reversed(files))
    while stack:
        if (file := stack.pop()).path not in result:
            result[file.path] = file
            if stat.S_ISREG(file.mode):
                stack += reversed(file_system.list_needed_libraries(file))
    return list(result.values())


def list_configured_programs(file_system: FileSystem) -> list[File]:
    """Return the programs that systemd units, D-Bus services and autostart entries name."""
    pattern = re.compile(r"/(systemd/(system|user)|dbus-1/.*services|xdg/autostart|xsessions)/")
    names = [
        name
        for file in file_system.regular_files
        if pattern.search(file.path)
        for name in re.findall(
            r"^Exec(?:Start)?=[-@!+]*(\S+)",
            file_system.read_file(file, 0, 65536).decode("latin1"),
            re.M,
        )
    ]
    paths = ["/sbin/init", *(name if name[0] == "/" else f"/usr/bin/{name}" for name in names)]
    return list(filter(None, map(file_system.resolve_path, paths)))


def list_boot_files(file_system: FileSystem, start_time: float) -> list[File]:
    """Return the files accessed since `start_time`, then configured programs, with libraries."""
    return add_libraries(
        file_system,
        list_accessed_files(file_system, start_time) + list_configured_programs(file_system),
    )


def build_plans(file_system: FileSystem) -> Iterator[NamedPlan]:
    loader, metadata = list_loader_blocks(file_system), list_metadata_blocks(file_system)
    accessed = list_accessed_files(file_system, file_system.mount_time)
    files = list_boot_files(file_system, file_system.mount_time)
    yield "None", []
    yield "Loader", loader
    yield "Loader, metadata", loader + metadata
    yield "Loader, metadata, 64 KiB of every file", loader + metadata + sorted(
        index for file in file_system.regular_files for index in file.list_blocks(0, BLOCK_SIZE)
    )
    for name, selection in (
        ("programs, ELF", list_boot_files(file_system, float("inf"))),
        ("atime", accessed),
        ("atime, ELF", add_libraries(file_system, accessed)),
        ("atime, programs, ELF", files),
        (
            "atime within a day, programs, ELF",
            list_boot_files(file_system, file_system.mount_time - SECONDS_PER_DAY),
        ),
    ):
        yield f"Loader, {name}", loader + list_file_blocks(file_system, selection)
    for head_size in (1 << 20, 1 << 23):
        yield (
            f"Loader, atime, programs, ELF, {head_size >> 20} MiB heads",
            loader + list_file_blocks(file_system, files, head_size),
        )
    yield (
        "Loader, atime, programs, ELF, in offset order",
        loader + sorted(list_file_blocks(file_system, files)),
    )


def build_whole_file_reads(boot: Boot, file_system: FileSystem) -> Reads:
    """Extend each read's window to the whole extent of the file that it reads."""
    extents = {
        index: (offset // BLOCK_SIZE, (offset + length - 1) // BLOCK_SIZE + 1)
        for file in file_system.regular_files
        for _, offset, length in file.extents
        for index in range(offset // BLOCK_SIZE, (offset + length) // BLOCK_SIZE)
    }
    reads: Reads = []
    for first, end in boot.list_ranges():
        extent_first, extent_end = extents.get(first, (first, end))
        reads.append(
            (
                first,
                end,
                min(extent_first, first - HOST_WINDOW[1]),
                max(extent_end, end + HOST_WINDOW[0]),
                first - NODE_WINDOW[1],
                end + NODE_WINDOW[0],
            )
        )
    return reads


def print_plans(boot: Boot, plans: list[NamedPlan]) -> None:
    """Print each plan's scores, its misses without readahead, and its outcome with readahead."""
    print_row(
        "Plan",
        [
            "MB",
            "Recall",
            "Precision",
            "Spearman",
            "Misses without readahead",
            *OUTCOME_COLUMNS,
            "Shallow: misses",
            "Shallow: storm s",
        ],
    )
    for name, plan in plans:
        plan = [index for index in dict.fromkeys(plan) if boot.layout[index]]
        alone, deep, shallow = (
            simulate_boot(boot, build_window_reads(boot, host, node, plan), plan)
            for host, node in (
                ((0, 0), (0, 0)),
                (HOST_WINDOW, NODE_WINDOW),
                (SHALLOW_WINDOW, NODE_WINDOW),
            )
        )
        print_row(
            name,
            [
                len(plan) * BLOCK_SIZE / 1e6,
                *score_plan(boot, plan),
                alone[0],
                *deep,
                shallow[0],
                shallow[-1],
            ],
        )


def main() -> None:
    directory, image, *boot_numbers = sys.argv[1:]
    file_system = FileSystem(f"{directory}/{image}.raw")
    plans = list(build_plans(file_system))
    for boot_number in boot_numbers:
        boot = load_boot(directory, image, boot_number)
        print_plans(boot, plans + [("Oracle", boot.list_units())])
        print_row(
            "Whole file on first read",
            [*"-----", *simulate_boot(boot, build_whole_file_reads(boot, file_system))],
        )


if __name__ == "__main__":
    main()
