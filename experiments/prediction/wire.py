"""Usage: wire.py DIRECTORY IMAGE BOOT_NUMBER LEVEL...

Measure the bytes and CPU seconds of one boot set's encodings. Needs DIRECTORY/IMAGE.raw.
"""

import hashlib
import os
import sys
import time
from collections.abc import Callable
from typing import Any

import lz4.block
import zstandard

from model import BLOCK_SIZE, PAGE_SIZE, load_boot, print_row

DICTIONARY_SIZE = 1 << 20


def read_units(image_path: str, indexes: list[int], unit_size: int = BLOCK_SIZE) -> list[bytes]:
    """Return the distinct non-zero units at `indexes`, in order."""
    with open(image_path, "rb") as image:
        units = dict.fromkeys(
            os.pread(image.fileno(), unit_size, index * unit_size) for index in indexes
        )
    units.pop(bytes(unit_size), None)
    return list(units)


def build_packs(units: list[bytes], pack_size: int) -> list[bytes]:
    count = pack_size // len(units[0])
    return [b"".join(units[start:start + count]) for start in range(0, len(units), count)]


def measure_cpu_seconds(
    function: Callable[[bytes], Any], items: list[bytes]
) -> tuple[list[Any], float]:
    start_time = time.process_time()
    return list(map(function, items)), time.process_time() - start_time


def measure_codec(
    name: str,
    packs: list[bytes],
    compress: Callable[[bytes], bytes],
    decompress: Callable[[bytes], bytes],
    extra_size: int = 0,
) -> None:
    frames, compress_seconds = measure_cpu_seconds(compress, packs)
    assert all(decompress(frame) == pack for frame, pack in zip(frames, packs))
    # Results are discarded, so that first-touch page faults are not measured.
    decompress_seconds = min(
        measure_cpu_seconds(lambda frame: len(decompress(frame)), frames)[1] for _ in range(3)
    )
    print_row(
        name, [(extra_size + sum(map(len, frames))) / 1e6, compress_seconds, decompress_seconds]
    )


def measure_zstd(name: str, packs: list[bytes], level: int, dictionary: Any = None) -> None:
    measure_codec(
        f"{name}, zstd {level}",
        packs,
        zstandard.ZstdCompressor(level, dict_data=dictionary).compress,
        zstandard.ZstdDecompressor(dictionary).decompress,
        len(dictionary) if dictionary else 0,
    )


def main() -> None:
    directory, image, boot_number, *levels = sys.argv[1:]
    boot, image_path = load_boot(directory, image, boot_number), f"{directory}/{image}.raw"
    blocks = read_units(image_path, boot.list_units())
    pages = read_units(image_path, boot.list_units(PAGE_SIZE), PAGE_SIZE)
    print_row("Encoding", ["MB", "Compress s", "Decompress or hash s"])
    for name, units in (("Blocks", blocks), ("Read pages", pages)):
        _, seconds = measure_cpu_seconds(lambda unit: hashlib.sha256(unit).digest(), units)
        print_row(f"{name}, raw, SHA-256", [sum(map(len, units)) / 1e6, "-", seconds])
    measure_codec("Per block, LZ4", blocks, lz4.block.compress, lz4.block.decompress)
    dictionary = zstandard.train_dictionary(DICTIONARY_SIZE, blocks[::4], k=1024, d=8)
    for level in map(int, levels):
        measure_zstd("Per block", blocks, level)
        for size in (4, 1, 16):
            measure_zstd(f"{size} MiB packs", build_packs(blocks, size << 20), level)
        measure_zstd("Read pages in 4 MiB packs", build_packs(pages, 4 << 20), level)
        measure_zstd("Per block with a dictionary", blocks, level, dictionary)


if __name__ == "__main__":
    main()
