"""The bytes of every image revision and write payload, as pure functions of their identifiers."""

import functools
import random
import zlib
from typing import NamedTuple

SECTOR_SIZE = 512
BLOCK_SIZE = 65536
MAX_REQUEST_LENGTH = 48 * BLOCK_SIZE
# More than an agent buffers for one connection, so that the rest stays in the socket.
OVERSIZED_WRITE_LENGTH = 80 * BLOCK_SIZE
PAYLOAD_ID_COUNT = 1 << 24
REPEATED_RUN_LENGTH = 64
IMAGE_NAMES = ("campus", "lab")
ZERO_BLOCK = bytes(BLOCK_SIZE)


@functools.cache
def get_random_pool() -> bytes:
    """The first quarter is incompressible. In the rest, every run of random bytes occurs twice."""
    pool = random.Random(0).randbytes(PAYLOAD_ID_COUNT + OVERSIZED_WRITE_LENGTH)
    offsets = range(PAYLOAD_ID_COUNT // 4, len(pool), 2 * REPEATED_RUN_LENGTH)
    return pool[:offsets.start] + b"".join(
        2 * pool[offset:offset + REPEATED_RUN_LENGTH] for offset in offsets)


def get_payload(payload_id: int, length: int) -> bytes:
    return get_random_pool()[payload_id:payload_id + length]


def draw_marker_id(generator: random.Random) -> int:
    """Return a payload that differs from the second sector of every revision."""
    return generator.randrange(PAYLOAD_ID_COUNT // 8, PAYLOAD_ID_COUNT // 4)


def compute_sector_checksums(data: bytes) -> list[int]:
    return [zlib.crc32(data[offset:offset + SECTOR_SIZE])
            for offset in range(0, len(data), SECTOR_SIZE)]


class Revision(NamedTuple):
    """The content of an image. Its first sector identifies it.

    A tenth of the blocks differ from the previous revision's. There are zero blocks, duplicate
    blocks and blocks common to all images. Two of three revisions end inside a sector.
    """

    image: str
    number: int
    base_size: int

    def get_size(self) -> int:
        return self.base_size + self.number % 3 * 70001

    def get_block(self, block_index: int) -> bytes:
        """Return BLOCK_SIZE bytes, with zeroes past the end of the image."""
        payload_id = select_payload_id(self.image, self.number, block_index)
        if payload_id is None:
            return ZERO_BLOCK
        length = max(0, min(BLOCK_SIZE, self.get_size() - block_index * BLOCK_SIZE))
        return get_payload(payload_id, length).ljust(BLOCK_SIZE, b"\0")

    def get_bytes(self) -> bytes:
        size = self.get_size()
        return b"".join(map(self.get_block, range(size // BLOCK_SIZE + 1)))[:size]


@functools.lru_cache(maxsize=1 << 17)
def select_payload_id(image: str, revision_number: int, block_index: int) -> int | None:
    """Return the payload of a block, or None for a block of zeroes."""
    if block_index == 0:
        return revision_number * len(IMAGE_NAMES) + IMAGE_NAMES.index(image)
    generation = (revision_number + block_index // 3) // 10
    generator = random.Random(f"{image} {block_index} {generation}")
    duplicate_id = PAYLOAD_ID_COUNT - 1 - block_index % 64
    unique_id = generator.randrange(PAYLOAD_ID_COUNT)
    return generator.choices([None, duplicate_id, unique_id], [1, 2, 12])[0]
