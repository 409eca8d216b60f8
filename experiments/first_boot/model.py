"""Models how long a lone cold boot waits under readahead policies (journal/first-boots.md).

Run it from the project's root. Times are in milliseconds. It charges no CPU time.
"""

import array
import csv
import heapq
import io
import random
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass, replace
from multiprocessing import Pool

BLOCK_SIZE = 65536
TRACE_NAMES = ["xfce/boot-2", "xfce-v2/boot-1", "gnome/boot-3", "gnome/boot-2"]
THINK_TIME = 10_000
REQUEST_TIME = 0.12
MIN_ROUND_TRIP = 2.2


@dataclass(frozen=True)
class Policy:
    forward_depth: int
    backward_depth: int
    window_size: float | None = None  # Without one, each read starts its whole neighborhood.
    target_delay: float | None = None  # With one, the window adapts.
    hints_per_block: int = 3
    block_time: float = 0.3  # On the host's link.


def read_file(path: str) -> bytes:
    return subprocess.check_output(["zstd", "-dc", f"traces/{path}.zst"])


def load_requests(name: str) -> Iterator[tuple[float, range]]:
    """Yield each request's think time, and the blocks that it reads from the image."""
    rows = list(csv.DictReader(io.StringIO(read_file(f"{name}.csv").decode())))
    gaps, complete_us = [], 0
    for row in rows:
        gaps.append(max(0, int(row["issue_us"]) - complete_us))
        complete_us = max(complete_us, int(row["complete_us"]))
    scale = THINK_TIME / sum(gaps)
    written_pages: set[int] = set()
    for gap, row in zip(gaps, rows):
        start, end = int(row["offset"]), int(row["offset"]) + int(row["length"])
        pages = range(start // 4096, -(-end // 4096))
        if row["op"] == "write":
            written_pages.update(pages)
        is_read = row["op"] == "read" and not written_pages.issuperset(pages)
        yield gap * scale, range(start // BLOCK_SIZE, -(-end // BLOCK_SIZE) if is_read else 0)


class Boot:
    def __init__(self, name: str, policy: Policy) -> None:
        self.name = name
        self.policy = policy
        self.layout = array.array("Q", read_file(f"{name.split('/')[0]}.layout"))
        self.random = random.Random(1)
        self.time = self.link_idle_time = 0.0
        self.window_size = policy.window_size or float("inf")
        self.node_times: dict[int, float] = {}  # When the owner has each content.
        self.start_times: dict[int, float] = {}  # Of the fetches in flight.
        self.cached = {0}
        self.events: list[tuple[float, bool, int]] = []
        self.neighborhoods: list[Iterator[int]] = []  # The latest last.
        self.hinted_groups: set[int] = set()
        self.hint_budget = 512

    def draw_round_trip(self) -> float:
        """Fitted to lone fetches on 150 virtual machines: mean 4.3, p50 2.9, p99 25."""
        fraction = self.random.random()
        tail_mean = 3.5 if fraction < 0.25 else 20 if fraction > 0.975 else 0
        return (MIN_ROUND_TRIP + self.random.expovariate(2) +
                tail_mean * self.random.expovariate(1))

    def read_array(self, content: int, time: float) -> None:
        self.node_times[content] = min(self.node_times.get(content, time), time)

    def fetch_block(self, index: int) -> None:
        content = self.layout[index] if 0 <= index < len(self.layout) else 0
        if content in self.cached or content in self.start_times:
            return
        one_way = self.draw_round_trip() / 2
        self.read_array(content, self.time + one_way + self.draw_round_trip() + 1.5)
        self.start_times[content] = self.time
        send_time = max(self.time + one_way, self.node_times[content])
        heapq.heappush(self.events, (send_time + one_way, False, content))

    def fill_window(self) -> None:
        while self.neighborhoods and len(self.start_times) < self.window_size:
            if (index := next(self.neighborhoods[-1], None)) is None:
                self.neighborhoods.pop()
            else:
                self.fetch_block(index)

    def run_event(self) -> None:
        self.time, has_crossed_link, content = heapq.heappop(self.events)
        if not has_crossed_link:
            self.link_idle_time = max(self.link_idle_time, self.time) + self.policy.block_time
            heapq.heappush(self.events, (self.link_idle_time, True, content))
            return
        self.cached.add(content)
        start_time = self.start_times.pop(content)
        if self.policy.target_delay and self.node_times[content] < start_time:
            delay = self.time - start_time - MIN_ROUND_TRIP - self.policy.block_time
            step = 0.25 if delay < self.policy.target_delay else -0.25
            self.window_size = min(32, max(6, self.window_size + step))
        self.fill_window()

    def list_neighbors(self, blocks: range) -> Iterator[int]:
        for distance in range(self.policy.forward_depth):
            yield blocks.stop + distance
            if distance % 2 == 1 and distance // 2 < self.policy.backward_depth:
                yield blocks.start - 1 - distance // 2

    def hint_neighbors(self, blocks: range) -> None:
        self.hint_budget += self.policy.hints_per_block * len(blocks)
        for offset in (0, 1, -1, 2, -2, 3, -3, 4, -4, 5, 6):
            group = blocks.stop // 16 + offset
            if self.hint_budget <= 0 or group < 0 or group in self.hinted_groups:
                continue
            self.hinted_groups.add(group)
            for content in set(self.layout[16 * group:16 * group + 16]) - self.cached:
                self.hint_budget -= 1
                self.read_array(content, self.time + 8 + 35 * self.random.expovariate(1))

    def run_trace(self) -> tuple[float, float, float, float]:
        """Return seconds and count of the waits, and host and array reads per needed block."""
        waits = []
        needed: set[int] = set()
        for gap, blocks in load_requests(self.name):
            issue_time = self.time + gap + REQUEST_TIME
            while self.events and self.events[0][0] <= issue_time:
                self.run_event()
            self.time = issue_time
            if needed.issuperset(blocks):
                continue
            needed.update(blocks)
            for index in blocks:
                self.fetch_block(index)
            self.neighborhoods = [*self.neighborhoods[-63:], self.list_neighbors(blocks)]
            self.fill_window()
            self.hint_neighbors(blocks)
            while not self.cached.issuperset(self.layout[blocks.start:blocks.stop]):
                self.run_event()
            if self.time > issue_time:
                waits.append(self.time - issue_time + 0.2)
        count = len({self.layout[index] for index in needed})
        return sum(waits) / 1000, len(waits), len(self.cached) / count, len(self.node_times) / count


def run_boot(name: str, policy: Policy) -> tuple[float, float, float, float]:
    return Boot(name, policy).run_trace()


def main() -> None:
    chosen = Policy(128, 32, 16, target_delay=4)
    policies = [Policy(24, 8), Policy(48, 16), Policy(24, 8, 16, 4), Policy(128, 32, 12),
                Policy(128, 32, 24), chosen, replace(chosen, hints_per_block=0),
                Policy(256, 32, 16, 4)]
    with Pool() as pool:
        for block_time in (0.3, 1.4):
            for policy in (replace(policy, block_time=block_time) for policy in policies):
                results = pool.starmap(run_boot, [(name, policy) for name in TRACE_NAMES])
                means = [sum(values) / len(values) for values in zip(*results)]
                print("{:.1f} s, {:.0f} waits, host {:.1f}, array {:.1f}".format(*means), policy)


if __name__ == "__main__":
    main()
