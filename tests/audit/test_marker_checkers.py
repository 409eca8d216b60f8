"""Proves that the lab and domain checkers accept correct records and detect violations."""

import zlib

import pytest

from . import record
from .content import SECTOR_SIZE
from .marker_client import compute_clean_checksum, compute_marker_checksum
from .test_checker import OLD_REVISION, RecordBuilder

PAYLOAD_ID = 5000
CLEAN_DISK = {"first_sector": zlib.crc32(OLD_REVISION.get_block(0)[:SECTOR_SIZE]),
              "marker": compute_clean_checksum(OLD_REVISION), "is_open": True, "connect_time": 0,
              "payload_id": PAYLOAD_ID}
WRITTEN_DISK = CLEAN_DISK | {"marker": compute_marker_checksum(PAYLOAD_ID)}
EVENTS = {
    "create": ("create", {"host": "host1", "image": "campus", "label": "B12"}),
    "connect": ("connect", {}),
    "power_on": ("start", {"image_index": None}),
    "resume": ("start", {"image_index": 0}),
    "refusal": ("hook", {"operation": "prepare", "exit_code": 1}),
    "open_clean": ("open", CLEAN_DISK),
    "open_written": ("open", WRITTEN_DISK),
    "run": ("run", {}),
    "write": ("write", WRITTEN_DISK),
    "read_clean": ("read", CLEAN_DISK),
    "save": ("save", {}),
    "release_saved": ("hook", {"operation": "release", "reason": "saved", "exit_code": 0}),
    "release_shutdown": ("hook", {"operation": "release", "reason": "shutdown", "exit_code": 0}),
    "second_open": ("second_open", WRITTEN_DISK),
    "tool_open_clean": ("tool_open", CLEAN_DISK),
    "reset": ("reset", {"exit_code": 0}),
}


def list_violated_promises(directory, suffix, steps):
    builder = RecordBuilder(directory)
    for step in steps.split():
        if step == "order":
            builder.add_command("order", None)
        else:
            kind, fields = EVENTS[step]
            builder.add_event(f"desktop2{suffix}", kind, **fields)
    return builder.list_violated_promises()


@pytest.mark.parametrize("steps, expected", [
    ("connect open_written order connect open_clean", []),
    ("connect open_clean", ["D10"]),
    ("order connect open_written", ["D10"]),
    ("order read_clean", ["D10"]),
    ("order connect open_clean write connect open_clean", ["D10"]),
])
def test_lab_record(tmp_path, steps, expected):
    steps = f"create connect open_clean write {steps}"
    assert list_violated_promises(tmp_path, record.LAB_SUFFIX, steps) == expected


@pytest.mark.parametrize("steps, expected", [
    ("save release_saved power_on refusal resume open_written", []),
    ("release_shutdown order tool_open_clean power_on open_clean", []),
    ("read_clean", ["P2"]),
    ("second_open", ["D11"]),
    ("release_shutdown power_on open_written", ["D11"]),
    ("release_shutdown power_on open_clean tool_open_clean", ["D11"]),
    ("save release_saved resume open_clean", ["D11"]),
    ("save release_saved power_on open_clean", ["D11"]),
    ("save release_saved order tool_open_clean", ["D11"]),
    ("save release_saved reset", ["D11"]),
    ("save release_saved resume refusal", ["D12"]),
    ("release_shutdown power_on refusal", ["D12"]),
])
def test_domain_record(tmp_path, steps, expected):
    steps = f"create power_on open_clean run write {steps}"
    assert list_violated_promises(tmp_path, record.DOMAIN_SUFFIX, steps) == expected
