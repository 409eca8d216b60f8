"""Usage: trace_facts.py DIRECTORY IMAGE TRAINING_BOOT_NUMBER TEST_BOOT_NUMBER...

Print the boot loader's share of a boot, and the misses of a boot set that holds only read pages.
"""

import dataclasses
import sys

import numpy as np

from model import (
    BLOCK_SIZE,
    OUTCOME_COLUMNS,
    PAGE_SIZE,
    Boot,
    build_window_reads,
    load_boot,
    print_row,
    simulate_boot,
)

PAGES_PER_BLOCK = BLOCK_SIZE // PAGE_SIZE


def count_misses(boot: Boot, cached_pages: set[int]) -> int:
    """Count the reads that need a page outside `cached_pages`. Each one fetches whole blocks."""
    fetched_blocks: set[int] = set()
    miss_count = 0
    for first, end in boot.list_ranges(PAGE_SIZE):
        blocks = {page // PAGES_PER_BLOCK for page in range(first, end) if page not in cached_pages}
        blocks = {index for index in blocks - fetched_blocks if boot.layout[index]}
        miss_count += bool(blocks)
        fetched_blocks |= blocks
    return miss_count


def main() -> None:
    directory, image, training_number, *test_numbers = sys.argv[1:]
    boot = load_boot(directory, image, training_number)
    # The kernel's first request is the 4,096-byte read of the partition table.
    count = np.flatnonzero((boot.offsets == 0) & (boot.lengths == PAGE_SIZE))[0]
    loader = dataclasses.replace(
        boot,
        offsets=boot.offsets[:count],
        lengths=boot.lengths[:count],
        think_seconds=np.append(boot.think_seconds[:count], 0),
    )
    print(
        f"Loader: {count} reads, {len(loader.list_units())} blocks,",
        f"{loader.think_seconds.sum():.2f} s of think time",
    )
    print_row("Loader phase", OUTCOME_COLUMNS)
    for window in ((0, 0), (8, 2), (24, 8)):
        print_row(f"Window {window}", simulate_boot(loader, build_window_reads(loader, window)))
    print_row("Oracle", simulate_boot(loader, build_window_reads(loader), loader.list_units()))

    pages = set(boot.list_units(PAGE_SIZE))
    block_pages = {
        index * PAGES_PER_BLOCK + step
        for index in boot.list_units()
        for step in range(PAGES_PER_BLOCK)
    }
    print(f"The boot reads {len(pages) / len(block_pages):.1%} of its blocks' pages")
    for number in test_numbers:
        test_boot = load_boot(directory, image, number)
        print(
            f"Boot {number}: {count_misses(test_boot, block_pages)} misses with whole blocks,",
            f"{count_misses(test_boot, pages)} with read pages",
        )


if __name__ == "__main__":
    main()
