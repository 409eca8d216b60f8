"""Reads and writes a marker in a disk's second sector. The first one identifies the revision."""

import time
import zlib

from .content import SECTOR_SIZE, Revision, get_payload
from .disk_client import get_remaining_seconds
from .nbd_client import NbdClient
from .record import Request

RETRY_INTERVAL_SECONDS = 0.2
# libnbd's message for an open that the server has answered with an error.
REFUSAL_TEXT = "has no export named"


def compute_marker_checksum(payload_id: int) -> int:
    return zlib.crc32(get_payload(payload_id, SECTOR_SIZE))


def compute_clean_checksum(revision: Revision) -> int:
    return zlib.crc32(revision.get_block(0)[SECTOR_SIZE:2 * SECTOR_SIZE])


class MarkerClient:
    """Repeats each request until it succeeds, for at most `timeout`."""

    def __init__(self, address: str, timeout: float) -> None:
        self._client = NbdClient(address)
        self._timeout = timeout
        self._is_connected = False
        self._connect_time = 0.0

    def open_disk(self) -> bool:
        """Wait for the agent, and return whether it has accepted the open."""
        deadline = time.monotonic() + self._timeout
        while True:
            try:
                self._connect_client(deadline)
                return True
            except ConnectionError as error:
                if REFUSAL_TEXT in str(error):
                    return False
            time.sleep(min(RETRY_INTERVAL_SECONDS, get_remaining_seconds(deadline)))

    def read_sectors(self) -> dict[str, float]:
        data = self._execute_request(Request("read", 0, 2 * SECTOR_SIZE))
        return {"first_sector": zlib.crc32(data[:SECTOR_SIZE]),
                "marker": zlib.crc32(data[SECTOR_SIZE:]), "connect_time": self._connect_time}

    def write_marker(self, payload_id: int) -> None:
        self._execute_request(Request("write", SECTOR_SIZE, SECTOR_SIZE, payload_id, fua=True))

    def close_disk(self) -> None:
        self._client.disconnect()

    def _connect_client(self, deadline: float) -> None:
        self._client.connect(deadline)
        self._is_connected, self._connect_time = True, time.time()

    def _execute_request(self, request: Request) -> bytes:
        deadline = time.monotonic() + self._timeout
        while True:
            try:
                if not self._is_connected:
                    self._connect_client(deadline)
                [(_, reply)] = self._client.execute_requests({0: request}, deadline)
                if isinstance(reply, bytes):
                    return reply
            except ConnectionError:
                self._is_connected = False
            time.sleep(min(RETRY_INTERVAL_SECONDS, get_remaining_seconds(deadline)))
