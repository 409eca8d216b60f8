"""Generates a guest's batches of concurrent requests."""

import random
from collections.abc import Iterator

from .content import (BLOCK_SIZE, MAX_REQUEST_LENGTH, OVERSIZED_WRITE_LENGTH, PAYLOAD_ID_COUNT,
                      SECTOR_SIZE)
from .disk_client import MAX_QUEUE_DEPTH, DiskClient
from .record import Request

OPERATIONS = ("read", "write", "zero", "trim", "flush")
# The last mix writes enough to cause overlay compaction.
OPERATION_MIXES = ((90, 6, 1, 1, 2), (50, 35, 6, 6, 3), (30, 66, 2, 1, 1))
# Frequent flushes fill the host's journal. Without any, an overlay commits in the background.
WRITE_PATH_MIXES = ((20, 50, 3, 3, 24), (10, 45, 0, 0, 45), (10, 88, 1, 1, 0), *OPERATION_MIXES)
SERIAL_REQUEST_COUNT = 100
OVERWRITE_LENGTH = OVERSIZED_WRITE_LENGTH // 5


def have_conflict(first: Request, second: Request) -> bool:
    """Return whether the result of two concurrent requests could depend on their order."""
    first_range, second_range = first.list_units(SECTOR_SIZE), second.list_units(SECTOR_SIZE)
    return ((first.is_modifying() or second.is_modifying())
            and first_range.start < second_range.stop and second_range.start < first_range.stop)


class Workload:
    def __init__(self, generator: random.Random, client: DiskClient, disk_size: int,
                 writes_last_sector: bool, stresses_writes: bool = False) -> None:
        self._generator = generator
        self._client = client
        self._disk_size = disk_size
        self._writes_last_sector = writes_last_sector
        self._operation_weights = generator.choice(
            WRITE_PATH_MIXES if stresses_writes else OPERATION_MIXES)
        self._large_request_weight = generator.choice((1, 1, 20))
        self._hot_offsets = [disk_size, *(generator.randrange(disk_size) for _ in range(4))]

    def generate_batches(self, image: str) -> Iterator[list[Request]]:
        """Yield the reads common to all boots of `image`, then random, serial and scan phases."""
        boot_generator = random.Random(image)
        for _ in range(24):
            offset = boot_generator.randrange(1 << 30) * 4096 % (self._disk_size >> 20 << 20)
            yield self._make_sequential_reads(offset, boot_generator.choice((4096, 32768, 65536)))
        while True:
            if self._generator.random() < 0.003:
                for offset in range(0, self._disk_size, MAX_QUEUE_DEPTH * 2 * BLOCK_SIZE):
                    yield self._make_sequential_reads(offset, 2 * BLOCK_SIZE)
            if self._generator.random() < 0.01:
                for _ in range(SERIAL_REQUEST_COUNT):
                    yield [self._make_random_request()]
            yield self._make_random_batch()

    def make_overwritten_write(self, batch: list[Request]) -> list[Request]:
        """Return an oversized write and then writes that replace it, starting at its end.

        The result is empty if no range is found that `batch` does not use.
        """
        if self._disk_size <= OVERSIZED_WRITE_LENGTH:
            return []
        for _ in range(10):
            offset = self._generator.randrange(0, self._disk_size - OVERSIZED_WRITE_LENGTH, 4096)
            write = self._make_write(offset, OVERSIZED_WRITE_LENGTH)
            if not any(have_conflict(write, other) for other in batch):
                offsets = reversed(range(offset, offset + write.length, OVERWRITE_LENGTH))
                return [write, *(self._make_write(start, OVERWRITE_LENGTH) for start in offsets)]
        return []

    def _make_write(self, offset: int, length: int) -> Request:
        return Request("write", offset, length, self._generator.randrange(PAYLOAD_ID_COUNT))

    def _make_sequential_reads(self, start_offset: int, length: int) -> list[Request]:
        offsets = range(start_offset, self._disk_size, length)[:MAX_QUEUE_DEPTH]
        return [Request("read", offset, min(length, self._disk_size - offset))
                for offset in offsets]

    def _make_random_batch(self) -> list[Request]:
        batch: list[Request] = []
        for _ in range(self._generator.randint(1, MAX_QUEUE_DEPTH)):
            request = self._make_random_request()
            if not any(have_conflict(request, other) for other in batch):
                batch.append(request)
        return batch

    def _make_random_request(self) -> Request:
        (operation,) = self._generator.choices(OPERATIONS, self._operation_weights)
        if operation == "flush":
            return Request(operation)
        offset, length = self._select_range()
        if operation == "read":
            return Request(operation, offset, length)
        if (operation == "write" and offset + length == self._disk_size
                and not self._writes_last_sector):
            operation = "zero"
        fua = self._client.supports_fua and self._generator.random() < 0.03
        return Request(operation, offset, length, self._generator.randrange(PAYLOAD_ID_COUNT), fua)

    def _select_range(self) -> tuple[int, int]:
        """Return an offset and a length whose ends are aligned independently."""
        generator = self._generator
        start = generator.randrange(self._disk_size)
        if generator.random() < 0.6:
            start = max(0, generator.choice(self._hot_offsets) - 1 - start % (4 * BLOCK_SIZE))
        (max_length,) = generator.choices((600, 8192, 3 * BLOCK_SIZE, MAX_REQUEST_LENGTH),
                                          (20, 50, 40, self._large_request_weight))
        start = self._align_offset(start)
        end = self._align_offset(start + generator.randint(1, max_length))
        if end <= start:
            end = start + self._client.alignment * generator.randint(1, 16)
        return start, min(end, self._disk_size) - start

    def _align_offset(self, offset: int) -> int:
        alignment = self._generator.choice((1, SECTOR_SIZE, 4096, BLOCK_SIZE))
        return offset - offset % max(alignment, self._client.alignment)
