"""The result of checking a record."""

import dataclasses
from collections import Counter
from typing import NamedTuple

MAX_PRINTED_VIOLATIONS = 5


class Violation(NamedTuple):
    promise: str
    time: float
    message: str


@dataclasses.dataclass
class Report:
    violations: list[Violation] = dataclasses.field(default_factory=list)
    statistics: Counter[str] = dataclasses.field(default_factory=Counter)

    def add_violation(self, promise: str, time: float, message: str) -> None:
        self.violations.append(Violation(promise, time, message))

    def update_maximum(self, statistic: str, value: int) -> None:
        self.statistics[statistic] = max(self.statistics[statistic], value)

    def format_text(self) -> str:
        """Return the statistics and the first violations of each promise."""
        lines = [f"{name}: {value}" for name, value in sorted(self.statistics.items())]
        counts: Counter[str] = Counter()
        for promise, time, message in sorted(self.violations):
            counts[promise] += 1
            if counts[promise] <= MAX_PRINTED_VIOLATIONS:
                lines.append(f"VIOLATION of {promise} at {time:.3f}: {message}")
        lines.append(f"violations: {dict(counts) or 0}")
        return "\n".join(lines)
