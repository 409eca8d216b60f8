"""The expected content of a desktop's disk."""

import zlib
from collections import defaultdict

from .content import BLOCK_SIZE, SECTOR_SIZE, Revision, get_payload
from .record import Request


class DiskModel:
    """A revision plus writes, with the earlier states to which a crash may revert a sector."""

    def __init__(self, revision: Revision) -> None:
        self.revision = revision
        self._written_blocks: dict[int, bytes] = {}
        # By block index: each unflushed request, whether it was acknowledged, and the prior block.
        self._undo_log: dict[int, list[tuple[Request, bool, bytes]]] = defaultdict(list)

    def overlaps_written_block(self, request: Request) -> bool:
        return any(index in self._written_blocks for index in request.list_units(BLOCK_SIZE))

    def read_range(self, request: Request) -> bytes:
        start = request.offset % BLOCK_SIZE
        blocks = b"".join(map(self._get_block, request.list_units(BLOCK_SIZE)))
        return blocks[start:start + request.length]

    def apply_request(self, request: Request, is_acknowledged: bool = True) -> None:
        """Apply a write, zero or trim."""
        data = (get_payload(request.payload_id, request.length) if request.operation == "write"
                else bytes(request.length))
        end_offset = request.offset + request.length
        for index in request.list_units(BLOCK_SIZE):
            self._undo_log[index].append((request, is_acknowledged, self._get_block(index)))
            start = max(request.offset, index * BLOCK_SIZE)
            end = min(end_offset, (index + 1) * BLOCK_SIZE)
            self._replace_bytes(start, data[start - request.offset:end - request.offset])

    def apply_flush(self) -> None:
        self._undo_log.clear()

    def recover_sector(self, sector_index: int, checksum: int, lost_power: bool) -> bool:
        """Adopt the permitted state of a sector that has `checksum`; return False if none has.

        A crash may undo unacknowledged writes. A power loss may also undo unflushed ones.
        """
        block_index, start = divmod(sector_index * SECTOR_SIZE, BLOCK_SIZE)
        blocks = [self._get_block(block_index)]
        for request, is_acknowledged, prior_block in reversed(self._undo_log[block_index]):
            if sector_index in request.list_units(SECTOR_SIZE):
                if is_acknowledged and (request.fua or not lost_power):
                    break
                blocks.append(prior_block)
        for block in blocks:
            sector = block[start:start + SECTOR_SIZE]
            if checksum == zlib.crc32(sector):
                self._replace_bytes(sector_index * SECTOR_SIZE, sector)
                return True
        return False

    def _get_block(self, block_index: int) -> bytes:
        return self._written_blocks.get(block_index) or self.revision.get_block(block_index)

    def _replace_bytes(self, offset: int, data: bytes) -> None:
        block_index, start = divmod(offset, BLOCK_SIZE)
        block = self._get_block(block_index)
        self._written_blocks[block_index] = block[:start] + data + block[start + len(data):]
