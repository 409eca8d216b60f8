"""Trace loading, readahead policies and the binding of simulator.cc."""

import ctypes
import dataclasses
import pathlib
import subprocess
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

BLOCK_SIZE = 65536
PAGE_SIZE = 4096
THINK_SECONDS = 10
# Node round trip (s), array round trip with 1 ms of service time (s), link and array (bytes/s).
NETWORKS = {
    "slow": (3e-3, 4e-3, 150e6, 1e9),
    "fast": (0.1e-3, 1.1e-3, 1.1e9, 1e9),
    # A loaded cluster: three versions share the link and the array, and LZ4 halves link bytes.
    "storm": (10e-3, 4e-3, 100e6, 333e6),
}
SIMULATOR = ctypes.CDLL(str(pathlib.Path(__file__).with_name("simulator.so")))

Window = tuple[int, int]  # Blocks forward and backward.
Reads = list[tuple[int, ...]]
NamedPlan = tuple[str, list[int]]


@dataclasses.dataclass
class Boot:
    layout: NDArray[Any]  # The content ID of each block; 0 is the zero block.
    offsets: NDArray[Any]
    lengths: NDArray[Any]
    think_seconds: NDArray[Any]  # Before each read, and after the last one.

    def list_ranges(self, unit_size: int = BLOCK_SIZE) -> list[tuple[int, int]]:
        """Return the half-open range of unit indexes of each read."""
        return list(
            zip(
                map(int, self.offsets // unit_size),
                map(int, -(-(self.offsets + self.lengths) // unit_size)),
            )
        )

    def list_units(self, unit_size: int = BLOCK_SIZE) -> list[int]:
        """Return the indexes of the units that are read from non-zero blocks, in read order."""
        indexes = dict.fromkeys(
            index for first, end in self.list_ranges(unit_size) for index in range(first, end)
        )
        return [index for index in indexes if self.layout[index * unit_size // BLOCK_SIZE]]


def decompress_file(path: str) -> bytes:
    return subprocess.check_output(["zstd", "-dc", path])


def load_boot(directory: str, image: str, boot_number: str) -> Boot:
    layout = np.frombuffer(decompress_file(f"{directory}/{image}.layout.zst"), "<u8")
    text = decompress_file(f"{directory}/{image}/boot-{boot_number}.csv.zst").decode()
    rows = np.loadtxt(text.splitlines()[1:], dtype="i8,i8,U5,i8,i8", delimiter=",")
    gaps = (rows["f0"][1:] - np.maximum.accumulate(rows["f1"])[:-1]).clip(0)
    times = np.append(0, gaps.cumsum()) * THINK_SECONDS / gaps.sum()
    is_read = rows["f2"] == "read"
    return Boot(
        layout.astype(np.int32),
        rows["f3"][is_read],
        rows["f4"][is_read],
        np.diff(times[is_read], prepend=0, append=THINK_SECONDS),
    )


def simulate_boot(
    boot: Boot, reads: Reads, plan: Sequence[int] = (), node_plan: Sequence[int] = ()
) -> list[float]:
    """Return misses, host MB and array MB (on the slow network), and the time on each network.

    Each row of `reads` has three block ranges: demand, host prefetch and node prefetch.
    """
    rows, blocks = np.array(reads, np.int32), np.array([*plan, *node_plan], np.int32)
    outcomes = np.zeros((len(NETWORKS), 4))
    for network, outcome in zip(NETWORKS.values(), outcomes):
        SIMULATOR.simulate_boot(
            np.array(network).ctypes,
            boot.layout.ctypes,
            len(boot.layout),
            rows.ctypes,
            boot.think_seconds.ctypes,
            len(reads),
            blocks.ctypes,
            len(blocks),
            len(plan),
            outcome.ctypes,
        )
    return [*outcomes[0, 1:], *outcomes[:, 0]]


def build_window_reads(
    boot: Boot, host: Window = (0, 0), node: Window = (0, 0), plan: Sequence[int] = ()
) -> Reads:
    """Prefetch (forward, backward) blocks around each read that has a block outside `plan`."""
    listed = set(plan)
    return [
        (first, end, 0, 0, 0, 0)
        if all(index in listed or not boot.layout[index] for index in range(first, end))
        else (first, end, first - host[1], end + host[0], first - node[1], end + node[0])
        for first, end in boot.list_ranges()
    ]


def score_plan(boot: Boot, plan: list[int]) -> list[float]:
    """Return recall, precision, and the Spearman correlation of plan order with read order."""
    actual = boot.list_units()
    ranks = {
        index: rank
        for rank, index in enumerate(index for index in dict.fromkeys(plan) if boot.layout[index])
    }
    found = np.array([ranks[index] for index in actual if index in ranks])
    if len(found) < 2:
        return [0, 0, 0]
    return [
        len(found) / len(actual),
        len(found) / len(ranks),
        np.corrcoef(found.argsort().argsort(), np.arange(len(found)))[0, 1],
    ]


def print_row(name: str, values: Iterable[str | float]) -> None:
    cells = (
        value if isinstance(value, str) else f"{value:,.0f}" if value >= 100 else f"{value:.2f}"
        for value in values
    )
    print("|", name, "|", " | ".join(cells), "|", flush=True)


OUTCOME_COLUMNS = ["Misses", "Host MB", "Array MB", *(f"{name} s" for name in NETWORKS)]
