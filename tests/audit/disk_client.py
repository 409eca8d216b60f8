"""The interface of the NBD and vhost-user-blk clients."""

import time
from collections.abc import Iterator
from typing import Protocol

from .record import Request

MAX_QUEUE_DEPTH = 8

# The bytes of a read, empty bytes for another successful request, or an error message.
Reply = bytes | str


class DiskClient(Protocol):
    """Methods raise ConnectionError, or TimeoutError at `deadline` on the monotonic clock."""

    alignment: int
    supports_fua: bool
    # Whether a new connection may start while the agent still has requests of the previous one.
    supports_abort: bool

    def connect(self, deadline: float) -> int:
        """Connect or reconnect, and return the disk's size."""

    def disconnect(self) -> None:
        """Close the connection."""

    def abort_connection(self, writes: list[Request], deadline: float) -> None:
        """Send `writes` until `deadline`, and close the connection without waiting for replies."""

    def execute_requests(
        self, requests: dict[int, Request], deadline: float
    ) -> Iterator[tuple[int, Reply]]:
        """Run `requests` concurrently, and yield each one's key, below MAX_QUEUE_DEPTH, and reply.

        After a reconnection, `requests` must be those that had no reply.
        """


def get_remaining_seconds(deadline: float) -> float:
    """Return the time until `deadline`, or raise TimeoutError if it has passed."""
    remaining_seconds = deadline - time.monotonic()
    if remaining_seconds <= 0:
        raise TimeoutError("the deadline has passed")
    return remaining_seconds
