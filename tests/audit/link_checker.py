"""Checks that each block crosses a remote site's link once (D15)."""

import math
from collections.abc import Iterable

from .content import BLOCK_SIZE, Revision, select_payload_id
from .history import History
from .record import Event
from .report import Report
from .starvation import STARVATION_FAULTS


def check_link_traffic(samples: Iterable[Event], history: History, report: Report) -> None:
    """Until the first fault or drain, the link carries less than the distinct blocks' size.

    The images compress to 63%, which leaves room for packet headers, heartbeats and catalogs.
    """
    end_time = min((event["start_time"] for event in (
        *history.list_successful_commands("drain"),
        *(fault for fault in history.faults if fault["kind"] not in STARVATION_FAULTS)
    )), default=math.inf)
    if not (samples := [sample for sample in samples if sample["time"] < end_time]):
        return
    sample = samples[-1]
    revisions = {Revision(*command["revision"])
                 for command in history.list_stored_commands("publish", "stage")
                 if command["start_time"] < sample["time"]}
    payload_ids = {select_payload_id(revision.image, revision.number, block_index)
                   for revision in revisions
                   for block_index in range(-(-revision.get_size() // BLOCK_SIZE))}
    limit = len(payload_ids) * BLOCK_SIZE
    report.statistics["link bytes in % of the distinct blocks"] = 100 * sample["bytes"] // limit
    if sample["bytes"] > limit:
        report.add_violation("D15", sample["time"], f"the link exceeds {limit=}: {sample}")
