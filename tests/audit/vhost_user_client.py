"""A DiskClient for vhost-user-blk, written from QEMU's docs/interop/vhost-user.rst."""

import enum
import os
import select
import socket
import struct
from collections.abc import Iterator, Sequence

from . import virtqueue
from .content import SECTOR_SIZE
from .disk_client import Reply, get_remaining_seconds
from .record import Request

HEADER = struct.Struct("<III")
PROTOCOL_VERSION = 1
# FLUSH, DISCARD, WRITE_ZEROES, PROTOCOL_FEATURES and VERSION_1.
FEATURES = 1 << 9 | 1 << 13 | 1 << 14 | 1 << 30 | 1 << 32
# CONFIG and INFLIGHT_SHMFD.
PROTOCOL_FEATURES = 1 << 9 | 1 << 12


class Message(enum.IntEnum):
    GET_FEATURES = 1
    SET_FEATURES = 2
    SET_OWNER = 3
    SET_MEM_TABLE = 5
    SET_VRING_NUM = 8
    SET_VRING_ADDR = 9
    SET_VRING_BASE = 10
    SET_VRING_KICK = 12
    SET_VRING_CALL = 13
    GET_PROTOCOL_FEATURES = 15
    SET_PROTOCOL_FEATURES = 16
    SET_VRING_ENABLE = 18
    GET_CONFIG = 24
    GET_INFLIGHT_FD = 31
    SET_INFLIGHT_FD = 32


class VhostUserClient:
    """Like QEMU, keeps the ring and the inflight region across connections, and resends nothing."""

    alignment = SECTOR_SIZE
    supports_fua = False
    supports_abort = False

    def __init__(self, socket_path: str) -> None:
        self._socket_path = socket_path
        self._socket = socket.socket(socket.AF_UNIX)
        self._queue = virtqueue.Virtqueue()
        self._kick_descriptor = os.eventfd(0, os.O_NONBLOCK)  # type: ignore[attr-defined]
        self._call_descriptor = os.eventfd(0, os.O_NONBLOCK)  # type: ignore[attr-defined]
        self._inflight_region: tuple[bytes, list[int]] | None = None

    def connect(self, deadline: float) -> int:
        self._socket.close()
        self._socket = socket.socket(socket.AF_UNIX)
        self._socket.settimeout(get_remaining_seconds(deadline))
        try:
            self._socket.connect(self._socket_path)
        except FileNotFoundError as error:
            raise ConnectionError(str(error)) from error
        self._negotiate_features()
        config, _ = self._call_method(Message.GET_CONFIG, struct.pack("<III8x", 0, 8, 0))
        self._start_queue()
        return int.from_bytes(config[12:20], "little") * SECTOR_SIZE

    def disconnect(self) -> None:
        self._socket.close()

    def abort_connection(self, writes: list[Request], deadline: float) -> None:
        raise NotImplementedError("a vhost-user client cannot withdraw requests from its ring")

    def execute_requests(
        self, requests: dict[int, Request], deadline: float
    ) -> Iterator[tuple[int, Reply]]:
        for slot, request in requests.items():
            if slot not in self._queue.pending_requests:
                self._queue.add_request(slot, request)
        os.write(self._kick_descriptor, struct.pack("=Q", 1))
        while self._queue.pending_requests:
            descriptors = [self._call_descriptor, self._socket.fileno()]
            readable, _, _ = select.select(descriptors, [], [], get_remaining_seconds(deadline))
            # A guest reads the used ring only after an interrupt, so a lost one is a timeout.
            if self._call_descriptor in readable:
                os.read(self._call_descriptor, 8)
                yield from self._queue.take_replies()
            elif readable:
                raise ConnectionError("the back end closed the connection")

    def _negotiate_features(self) -> None:
        for message, required in ((Message.GET_FEATURES, FEATURES),
                                  (Message.GET_PROTOCOL_FEATURES, PROTOCOL_FEATURES)):
            offered = int.from_bytes(self._call_method(message)[0], "little")
            if required & ~offered:
                raise RuntimeError(f"{message.name}: required={required:#x} offered={offered:#x}")
        self._send_message(Message.SET_PROTOCOL_FEATURES, struct.pack("<Q", PROTOCOL_FEATURES))
        self._send_message(Message.SET_OWNER)
        self._send_message(Message.SET_FEATURES, struct.pack("<Q", FEATURES))

    def _start_queue(self) -> None:
        if self._inflight_region is None:
            description = struct.pack("<QQHH4x", 0, 0, 1, virtqueue.QUEUE_SIZE)
            self._inflight_region = self._call_method(Message.GET_INFLIGHT_FD, description)
        self._send_message(Message.SET_INFLIGHT_FD, *self._inflight_region)
        user_address = 1 << 40
        memory_table = struct.pack("<I4xQQQQ", 1, 0, virtqueue.MEMORY_SIZE, user_address, 0)
        self._send_message(Message.SET_MEM_TABLE, memory_table, [self._queue.memory_descriptor])
        self._send_message(Message.SET_VRING_NUM, struct.pack("<II", 0, virtqueue.QUEUE_SIZE))
        base_index = self._queue.get_used_index()
        self._send_message(Message.SET_VRING_BASE, struct.pack("<II", 0, base_index))
        self._send_message(Message.SET_VRING_ADDR, struct.pack(
            "<8xQQQ8x",
            user_address + virtqueue.DESCRIPTOR_TABLE_ADDRESS,
            user_address + virtqueue.USED_RING_ADDRESS,
            user_address + virtqueue.AVAILABLE_RING_ADDRESS,
        ))
        self._send_message(Message.SET_VRING_KICK, bytes(8), [self._kick_descriptor])
        self._send_message(Message.SET_VRING_CALL, bytes(8), [self._call_descriptor])
        self._send_message(Message.SET_VRING_ENABLE, struct.pack("<II", 0, 1))

    def _send_message(
        self, message: Message, payload: bytes = b"", descriptors: Sequence[int] = ()
    ) -> None:
        header = HEADER.pack(message, PROTOCOL_VERSION, len(payload))
        socket.send_fds(self._socket, [header + payload], descriptors)

    def _call_method(self, message: Message, payload: bytes = b"") -> tuple[bytes, list[int]]:
        """Return the payload and the file descriptors of the reply to `message`."""
        self._send_message(message, payload)
        reply = b""
        descriptors = []
        while len(reply) < HEADER.size or len(reply) < HEADER.size + HEADER.unpack_from(reply)[2]:
            data, new_descriptors, _, _ = socket.recv_fds(self._socket, 4096, 1)
            if not data:
                raise ConnectionError(f"the back end closed the connection at {message.name}")
            reply += data
            descriptors += new_descriptors
        return reply[HEADER.size:], descriptors
