"""The record: files of JSON lines, each line an event with a `kind` and a Unix `time`."""

import json
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

Event = dict[str, Any]

ARRAY_FILE = "array.jsonl"
ADMINISTRATION_FILE = "administration.jsonl"
FAULTS_FILE = "faults.jsonl"
STARTUPS_FILE = "startups.jsonl"
RESOURCES_FILE = "resources.jsonl"
COVERAGE_FILE = "coverage.jsonl"
LINK_FILE = "link.jsonl"
DESKTOP_SUFFIX = ".desktop.jsonl"
DOMAIN_SUFFIX = ".domain.jsonl"
FILE_SUFFIX = ".file.jsonl"
LAB_SUFFIX = ".lab.jsonl"


class Request(NamedTuple):
    operation: str  # read, write, zero, trim or flush
    offset: int = 0
    length: int = 0
    payload_id: int = 0
    fua: bool = False

    def is_modifying(self) -> bool:
        return self.operation in ("write", "zero", "trim")

    def list_units(self, unit_size: int) -> range:
        """Return the indexes of the sectors or blocks of `unit_size` that the request overlaps."""
        return range(self.offset // unit_size, -(-(self.offset + self.length) // unit_size))


def append_event(path: Path, kind: str, **fields: Any) -> None:
    """Append one event with one system call, so that writers may share `path` and be killed."""
    line = json.dumps({"kind": kind, "time": time.time(), **fields}, separators=(",", ":"))
    with path.open("ab", buffering=0) as file:
        file.write(f"\n{line}".encode())


def read_events(path: Path) -> Iterator[Event]:
    """Yield the events of `path`, if it exists, except lines that a killed writer truncated."""
    if not path.exists():
        return
    with path.open() as file:
        for line in file:
            try:
                yield json.loads(line)
            except json.JSONDecodeError:
                continue
