"""The sessions of a desktop that only lab orders reset. A marker shows whether its writes exist."""

import random
import time
import zlib
from collections.abc import Callable

from .content import SECTOR_SIZE
from .disk_client import get_remaining_seconds
from .nbd_client import NbdClient
from .record import Request

LAB_LABEL = "B12"
RETRY_INTERVAL_SECONDS = 0.2
MAX_SESSION_SECONDS = 3


class LabSession:
    """Opens `address`, replaces the marker in its second sector, and polls that marker."""

    def __init__(self, address: str, record_event: Callable[..., None], timeout: float) -> None:
        self._client = NbdClient(address)
        self._record_event = record_event
        self._timeout = timeout
        self._is_connected = False
        self._connect_time = 0.0

    def run_requests(self, payload_id: int, generator: random.Random) -> None:
        self._record_event("connect")
        self._record_sectors("open", payload_id=payload_id)
        self._execute_request(Request("write", SECTOR_SIZE, SECTOR_SIZE, payload_id, fua=True))
        self._record_event("write")
        end_time = time.time() + generator.uniform(0, MAX_SESSION_SECONDS)
        while time.time() < end_time:
            time.sleep(RETRY_INTERVAL_SECONDS)
            self._record_sectors("read")
        self._client.disconnect()

    def _record_sectors(self, kind: str, **fields: int) -> None:
        start_time = time.time()
        data = self._execute_request(Request("read", 0, 2 * SECTOR_SIZE))
        self._record_event(kind, start_time=start_time, connect_time=self._connect_time,
                           first_sector=zlib.crc32(data[:SECTOR_SIZE]),
                           marker=zlib.crc32(data[SECTOR_SIZE:]), **fields)

    def _execute_request(self, request: Request) -> bytes:
        """Repeat `request` until it succeeds. The other desktops check errors."""
        deadline = time.monotonic() + self._timeout
        while True:
            try:
                if not self._is_connected:
                    self._client.connect(deadline)
                    self._is_connected, self._connect_time = True, time.time()
                [(_, reply)] = self._client.execute_requests({0: request}, deadline)
                if isinstance(reply, bytes):
                    return reply
            except ConnectionError:
                self._is_connected = False
            time.sleep(min(RETRY_INTERVAL_SECONDS, get_remaining_seconds(deadline)))
