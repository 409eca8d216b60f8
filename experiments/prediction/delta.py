"""Usage: delta.py DIRECTORY OLD_IMAGE OLD_BOOT_NUMBER NEW_IMAGE NEW_BOOT_NUMBER LEVEL...

Measure what a patch changes, and the new boot set as a delta against the old one.
"""

import filecmp
import hashlib
import os
import pathlib
import subprocess
import sys
import tempfile
from collections.abc import Iterable

import lz4.block
import numpy as np

from model import BLOCK_SIZE, PAGE_SIZE, load_boot, print_row
from wire import build_packs, measure_codec, measure_zstd, read_units


def split_pages(block: bytes) -> list[bytes]:
    return [block[start:start + PAGE_SIZE] for start in range(0, BLOCK_SIZE, PAGE_SIZE)]


def hash_pages(image_path: str, indexes: Iterable[int]) -> set[bytes]:
    with open(image_path, "rb") as image:
        return {
            hashlib.sha256(page).digest()
            for index in indexes
            for page in split_pages(os.pread(image.fileno(), BLOCK_SIZE, index * BLOCK_SIZE))
        }


def run_zstd(*arguments: str | pathlib.Path) -> float:
    """Run zstd, and return its CPU seconds."""
    process = subprocess.Popen(["zstd", "-qqf", "--long=30", *arguments])
    _, status, usage = os.wait4(process.pid, 0)
    if status:
        raise RuntimeError(f"zstd {arguments} ended with wait status {status}")
    return float(usage.ru_utime + usage.ru_stime)


def measure_patch_from(old_blocks: list[bytes], new_blocks: list[bytes], level: int) -> None:
    with tempfile.TemporaryDirectory() as directory:
        old, new, patch, copy = (
            pathlib.Path(directory, name) for name in ("old", "new", "patch", "copy")
        )
        old.write_bytes(b"".join(old_blocks))
        new.write_bytes(b"".join(new_blocks))
        compress_seconds = run_zstd(
            f"-{level}", "--single-thread", "--patch-from", old, new, "-o", patch
        )
        decompress_seconds = run_zstd("-d", "--patch-from", old, patch, "-o", copy)
        assert filecmp.cmp(new, copy, shallow=False)
        print_row(
            f"--patch-from, zstd {level}",
            [patch.stat().st_size / 1e6, compress_seconds, decompress_seconds],
        )


def main() -> None:
    directory, old_image, old_number, new_image, new_number, *levels = sys.argv[1:]
    old = load_boot(directory, old_image, old_number)
    new = load_boot(directory, new_image, new_number)
    old_path, new_path = f"{directory}/{old_image}.raw", f"{directory}/{new_image}.raw"
    new_indexes = np.flatnonzero(~np.isin(new.layout, old.layout))
    image_pages = hash_pages(old_path, np.flatnonzero(old.layout))
    print(
        f"Image: {np.sum(new.layout != old.layout)} changed blocks,",
        f"{len(set(new.layout[new_indexes]))} new fingerprints,",
        f"{len(hash_pages(new_path, new_indexes) - image_pages)} new pages",
    )

    old_blocks = read_units(old_path, old.list_units())
    all_blocks = read_units(new_path, new.list_units())
    known_blocks = set(old_blocks)
    blocks = [block for block in all_blocks if block not in known_blocks]
    known_pages = {page for block in old_blocks for page in split_pages(block)}
    pages = [
        page
        for page in dict.fromkeys(page for block in blocks for page in split_pages(block))
        if page not in known_pages
    ]
    print(
        f"Boot set: {len(all_blocks)} blocks, {len(blocks)} outside the old set,",
        f"{len(pages)} pages outside the old set",
    )
    print_row("Encoding", ["MB", "Compress s", "Decompress s"])
    measure_codec("New blocks, LZ4", blocks, lz4.block.compress, lz4.block.decompress)
    for level in map(int, levels):
        measure_zstd("New blocks in 4 MiB packs", build_packs(blocks, 4 << 20), level)
        measure_zstd("New pages in 4 MiB packs", build_packs(pages, 4 << 20), level)
        measure_patch_from(old_blocks, blocks, level)


if __name__ == "__main__":
    main()
