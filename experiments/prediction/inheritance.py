"""Usage: inheritance.py DIRECTORY OLD_IMAGE OLD_BOOT_NUMBER NEW_IMAGE NEW_BOOT_NUMBER

Predict a patched version's boot from the previous version's profile. The plans that use file
paths need DIRECTORY/OLD_IMAGE.raw and DIRECTORY/NEW_IMAGE.raw.
"""

import collections
import os
import re
import sys
from collections.abc import Iterator

import numpy as np

from evidence import (
    HOST_WINDOW,
    NODE_WINDOW,
    list_boot_files,
    list_file_blocks,
    list_loader_blocks,
    print_plans,
)
from ext4 import FileSystem
from model import BLOCK_SIZE, NamedPlan, build_window_reads, load_boot, print_row, simulate_boot


def mask_versions(path: str) -> str:
    """Replace version numbers such as 6.1.0-39 or .so.1.2.3 with a wildcard."""
    return re.sub(r"\d+([.-]\d+)+", "*", path)


def translate_profile(
    profile: list[int], old: FileSystem, new: FileSystem, use_masks: bool, margin: int = 0
) -> list[int]:
    """Map each block of `profile` to the same byte ranges, widened by `margin`, in new files.

    A block keeps its index if it holds no file data or any data of a file that has not moved.
    """
    ranges = collections.defaultdict(list)
    for file in old.regular_files:
        for file_offset, disk_offset, length in file.extents:
            for index in range(disk_offset // BLOCK_SIZE, -(-(disk_offset + length) // BLOCK_SIZE)):
                start = file_offset + index * BLOCK_SIZE - disk_offset
                ranges[index].append((file, start, start + BLOCK_SIZE))
    added_files = {
        mask_versions(file.path): file
        for file in new.regular_files
        if use_masks and file.path not in old.files
    }
    plan = []
    for index in profile:
        if index not in ranges:
            plan.append(index)
        for file, start, end in ranges.get(index, ()):
            successor = added_files.get(mask_versions(file.path)) or new.files.get(file.path)
            if successor and successor.extents == file.extents:
                plan.append(index)
            elif successor:
                plan += new.list_lookup_blocks(successor)
                plan += successor.list_blocks(max(start, 0) - margin, end + margin)
    return plan


def build_file_plans(profile: list[int], old: FileSystem, new: FileSystem) -> Iterator[NamedPlan]:
    loader = list_loader_blocks(new)
    yield "Path", translate_profile(profile, old, new, False)
    yield "Path with masked versions", translate_profile(profile, old, new, True)
    for margin in (0, 1 << 18, 1 << 20):
        yield (
            f"Loader, path with masked versions, margin {margin >> 10} KiB",
            loader + translate_profile(profile, old, new, True, margin),
        )
    accessed = list_file_blocks(new, list_boot_files(new, new.mount_time))
    yield "Loader, offset, then atime, programs and ELF", loader + profile + accessed


def main() -> None:
    directory, old_image, old_number, new_image, new_number = sys.argv[1:]
    old = load_boot(directory, old_image, old_number)
    new = load_boot(directory, new_image, new_number)
    profile = old.list_units()
    indexes = {content_id: index for index, content_id in enumerate(new.layout.tolist())}
    new_blocks = list(map(int, np.flatnonzero(~np.isin(new.layout, old.layout))))
    plans: list[NamedPlan] = [
        ("None", []),
        ("Offset", profile),
        ("Fingerprint", [indexes.get(content_id, 0) for content_id in old.layout[profile]]),
        ("New blocks", new_blocks),
        ("Offset, then new blocks", profile + new_blocks),
    ]
    if os.path.exists(f"{directory}/{new_image}.raw"):
        plans += build_file_plans(
            profile, *(FileSystem(f"{directory}/{image}.raw") for image in (old_image, new_image))
        )
    print_plans(new, plans + [("Oracle", new.list_units())])
    reads = build_window_reads(new, HOST_WINDOW, NODE_WINDOW, profile)
    print_row(
        "Offset, nodes load new blocks", [*"-----", *simulate_boot(new, reads, profile, new_blocks)]
    )


if __name__ == "__main__":
    main()
