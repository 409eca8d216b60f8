"""Usage: locality.py TRACE_DIRECTORY IMAGE/BOOT_NUMBER...

Evaluate the predictors that need no profile and no image content. Rows are means over the boots.
"""

import collections
import sys
from collections.abc import Iterator

import numpy as np

from model import (
    OUTCOME_COLUMNS,
    Boot,
    Reads,
    Window,
    build_window_reads,
    load_boot,
    print_row,
    simulate_boot,
)


def align_range(first: int, end: int, block_count: int) -> tuple[int, int]:
    return first // block_count * block_count, -(-end // block_count) * block_count


def build_extent_reads(
    boot: Boot, host_count: int, node_count: int = 1, is_blocking: bool = False
) -> Reads:
    """Fetch aligned extents. If `is_blocking`, a read waits for its whole host extent."""
    return [
        (
            *align_range(first, end, host_count if is_blocking else 1),
            *align_range(first, end, host_count),
            *align_range(first, end, node_count),
        )
        for first, end in boot.list_ranges()
    ]


def build_ramp_reads(boot: Boot, minimum: int, maximum: int, node: Window) -> Reads:
    """Read ahead twice the length of the run of read blocks that ends at the current read."""
    run_lengths: dict[int, int] = {}
    reads: Reads = []
    for first, end in boot.list_ranges():
        for index in range(first, end):
            run_lengths[index] = run_lengths.get(index - 1, 0) + 1
        depth = min(max(2 * run_lengths[end - 1], minimum), maximum)
        reads.append(
            (first, end, first - minimum // 3, end + depth, first - node[1], end + node[0])
        )
    return reads


def build_density_reads(boot: Boot, threshold: float, host: Window, node: Window) -> Reads:
    """Add the largest aligned extent, up to 16 MiB, whose read fraction reaches `threshold`."""
    read_blocks: set[int] = set()
    counts: collections.Counter[tuple[int, int]] = collections.Counter()
    reads: Reads = []
    for first, end in boot.list_ranges():
        for index in set(range(first, end)) - read_blocks:
            read_blocks.add(index)
            counts.update((level, index >> level) for level in range(9))
        level = max(
            level for level in range(9) if counts[level, first >> level] >= threshold * 2**level
        )
        extent_first, extent_end = align_range(first, end, 2**level)
        reads.append(
            (
                first,
                end,
                min(extent_first, first - host[1]),
                max(extent_end, end + host[0]),
                first - node[1],
                end + node[0],
            )
        )
    return reads


def evaluate_policies(boot: Boot) -> Iterator[tuple[str, list[float]]]:
    for count in (1, 4, 16, 64, 256):
        for is_blocking in (True, False):
            yield (
                f"Extent {64 * count} KiB, {'blocking' if is_blocking else 'demand first'}",
                simulate_boot(boot, build_extent_reads(boot, count, 1, is_blocking)),
            )
    for host_count, node_count in ((4, 256), (16, 256), (16, 1024)):
        yield (
            f"Extent {64 * host_count} KiB, nodes {node_count // 16} MiB",
            simulate_boot(boot, build_extent_reads(boot, host_count, node_count)),
        )
    for node in ((0, 0), (96, 64), (512, 256)):
        for host in ((3, 0), (8, 2), (24, 8), (32, 32), (64, 32), (128, 64), (256, 128)):
            yield (
                f"Window {host}, nodes {node}",
                simulate_boot(boot, build_window_reads(boot, host, node)),
            )
    for minimum, maximum in ((4, 64), (12, 128), (24, 256)):
        yield (
            f"Ramp {minimum} to {maximum}, nodes (96, 64)",
            simulate_boot(boot, build_ramp_reads(boot, minimum, maximum, (96, 64))),
        )
    for threshold in (0.5, 0.25, 0.125):
        yield (
            f"Density {threshold}, window (8, 2), nodes (96, 64)",
            simulate_boot(boot, build_density_reads(boot, threshold, (8, 2), (96, 64))),
        )
    image_blocks = list(map(int, np.flatnonzero(boot.layout)))
    for host in ((24, 8), (64, 32), (128, 64)):
        reads = build_window_reads(boot, host, (96, 64))
        yield (f"Window {host}, nodes load the image", simulate_boot(boot, reads, (), image_blocks))
    yield "Host loads the image", simulate_boot(boot, reads, image_blocks)
    yield "Oracle", simulate_boot(boot, build_window_reads(boot), boot.list_units())


def main() -> None:
    results = collections.defaultdict(list)
    for name in sys.argv[2:]:
        for policy, outcome in evaluate_policies(load_boot(sys.argv[1], *name.split("/"))):
            results[policy].append(outcome)
    print_row("Policy", OUTCOME_COLUMNS)
    for policy, outcomes in results.items():
        print_row(policy, np.mean(outcomes, axis=0))


if __name__ == "__main__":
    main()
