"""A virtio-blk driver with one split virtqueue (virtio 1.2, sections 2.7 and 5.2)."""

import mmap
import os
import struct
from collections.abc import Iterator

from .content import MAX_REQUEST_LENGTH, SECTOR_SIZE, get_payload
from .disk_client import MAX_QUEUE_DEPTH, Reply
from .record import Request

QUEUE_SIZE = 32
DESCRIPTORS_PER_SLOT = QUEUE_SIZE // MAX_QUEUE_DEPTH
DESCRIPTOR = struct.Struct("<QIHH")
DESCRIPTOR_NEXT = 1
DESCRIPTOR_WRITABLE = 2
REQUEST_TYPES = {"read": 0, "write": 1, "flush": 4, "trim": 11, "zero": 13}

# Guest memory has the rings, then a slot per request with its header, status and data.
DESCRIPTOR_TABLE_ADDRESS = 0
AVAILABLE_RING_ADDRESS = 4096
USED_RING_ADDRESS = 8192
FIRST_SLOT_ADDRESS = 12288
STATUS_OFFSET = 16
DATA_OFFSET = 4096
SLOT_SIZE = DATA_OFFSET + MAX_REQUEST_LENGTH
MEMORY_SIZE = FIRST_SLOT_ADDRESS + MAX_QUEUE_DEPTH * SLOT_SIZE


class Virtqueue:
    def __init__(self) -> None:
        self.memory_descriptor = os.memfd_create("guest")
        os.ftruncate(self.memory_descriptor, MEMORY_SIZE)
        self.pending_requests: dict[int, Request] = {}
        self._memory = mmap.mmap(self.memory_descriptor, MEMORY_SIZE)
        # Unlike the struct module, this view accesses a ring index with a single instruction.
        self._words = memoryview(self._memory).cast("H")
        self._consumed_index = 0

    def get_used_index(self) -> int:
        return self._words[USED_RING_ADDRESS // 2 + 1]

    def add_request(self, slot: int, request: Request) -> None:
        buffers = list_buffers(request)
        head_index = slot * DESCRIPTORS_PER_SLOT
        for index, (offset, data, flags) in enumerate(buffers, head_index):
            address = FIRST_SLOT_ADDRESS + slot * SLOT_SIZE + offset
            self._memory[address:address + len(data)] = data
            DESCRIPTOR.pack_into(self._memory, DESCRIPTOR_TABLE_ADDRESS + index * DESCRIPTOR.size,
                                 address, len(data), flags, index + 1)
        self.pending_requests[slot] = request
        index_word = AVAILABLE_RING_ADDRESS // 2 + 1
        available_index = self._words[index_word]
        self._words[index_word + 1 + available_index % QUEUE_SIZE] = head_index
        self._words[index_word] = (available_index + 1) % 65536

    def take_replies(self) -> Iterator[tuple[int, Reply]]:
        while self._consumed_index != self.get_used_index():
            entry_address = USED_RING_ADDRESS + 4 + self._consumed_index % QUEUE_SIZE * 8
            self._consumed_index = (self._consumed_index + 1) % 65536
            (head_index,) = struct.unpack_from("<I", self._memory, entry_address)
            slot, remainder = divmod(head_index, DESCRIPTORS_PER_SLOT)
            if remainder or slot not in self.pending_requests:
                raise RuntimeError(f"used descriptor {head_index} is not a pending request")
            yield slot, self._read_reply(slot, self.pending_requests.pop(slot))

    def _read_reply(self, slot: int, request: Request) -> Reply:
        address = FIRST_SLOT_ADDRESS + slot * SLOT_SIZE
        if status := self._memory[address + STATUS_OFFSET]:
            return f"virtio-blk status {status}"
        length = request.length if request.operation == "read" else 0
        return self._memory[address + DATA_OFFSET:address + DATA_OFFSET + length]


def list_buffers(request: Request) -> list[tuple[int, bytes, int]]:
    """Return the offset in the slot, initial content and flags of each descriptor of `request`."""
    sector = request.offset // SECTOR_SIZE
    data, data_flags = b"", DESCRIPTOR_NEXT
    if request.operation == "read":
        data, data_flags = b"\xa5" * request.length, DESCRIPTOR_NEXT | DESCRIPTOR_WRITABLE
    elif request.operation == "write":
        data = get_payload(request.payload_id, request.length)
    elif request.is_modifying():
        data, sector = struct.pack("<QII", sector, request.length // SECTOR_SIZE, 0), 0
    buffers = [
        (0, struct.pack("<IIQ", REQUEST_TYPES[request.operation], 0, sector), DESCRIPTOR_NEXT),
        (DATA_OFFSET, data, data_flags),
        (STATUS_OFFSET, b"\xff", DESCRIPTOR_WRITABLE),
    ]
    return [buffer for buffer in buffers if buffer[1]]
