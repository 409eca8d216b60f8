"""A DiskClient on libnbd, which resends requests after a reconnection as QEMU does."""

import contextlib
from collections.abc import Iterator
from typing import Any

import nbd

from .content import get_payload
from .disk_client import Reply, get_remaining_seconds
from .record import Request


class NbdClient:
    alignment = 1
    supports_fua = True
    supports_abort = True

    def __init__(self, uri: str) -> None:
        self._uri = uri
        self._handle: Any = None

    def connect(self, deadline: float) -> int:
        self._handle = nbd.NBD()
        try:
            self._handle.aio_connect_uri(self._uri)
            while not self._handle.aio_is_ready():
                self._poll_socket(deadline)
            return int(self._handle.get_size())
        except nbd.Error as error:
            raise ConnectionError(error.string) from error

    def disconnect(self) -> None:
        with contextlib.suppress(nbd.Error):
            self._handle.shutdown()
        self._handle = None

    def abort_connection(self, writes: list[Request], deadline: float) -> None:
        with contextlib.suppress(nbd.Error, TimeoutError):
            for request in writes:
                self._send_request(request)
            while self._handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
                self._poll_socket(deadline)
        self._handle = None  # This closes the socket.

    def execute_requests(
        self, requests: dict[int, Request], deadline: float
    ) -> Iterator[tuple[int, Reply]]:
        try:
            commands = {slot: self._send_request(request) for slot, request in requests.items()}
            while commands:
                self._poll_socket(deadline)
                for slot, (cookie, read_buffer) in list(commands.items()):
                    reply = self._take_reply(cookie, read_buffer)
                    if reply is not None:
                        del commands[slot]
                        yield slot, reply
        except nbd.Error as error:
            raise ConnectionError(error.string) from error

    def _poll_socket(self, deadline: float) -> None:
        self._handle.poll(int(get_remaining_seconds(deadline) * 1000))

    def _send_request(self, request: Request) -> tuple[int, Any]:
        """Return the command's cookie and, for a read, its buffer."""
        flags = nbd.CMD_FLAG_FUA if request.fua else 0
        match request.operation:
            case "read":
                buffer = nbd.Buffer(request.length)
                return self._handle.aio_pread(buffer, request.offset), buffer
            case "write":
                payload = bytearray(get_payload(request.payload_id, request.length))
                buffer = nbd.Buffer.from_bytearray(payload)
                return self._handle.aio_pwrite(buffer, request.offset, flags=flags), None
            case "zero":
                return self._handle.aio_zero(request.length, request.offset, flags=flags), None
            case "trim":
                return self._handle.aio_trim(request.length, request.offset, flags=flags), None
        return self._handle.aio_flush(), None

    def _take_reply(self, cookie: int, read_buffer: Any) -> Reply | None:
        try:
            if not self._handle.aio_command_completed(cookie):
                return None
        except nbd.Error as error:
            # libnbd fails the commands of a lost connection with ENOTCONN, which no server sends.
            if error.errno == "ENOTCONN":
                raise
            return str(error.string)
        return b"" if read_buffer is None else bytes(read_buffer.to_bytearray())
