"""Usage: write_layouts.py DIRECTORY IMAGE...

Write DIRECTORY/IMAGE.layout.zst for each sparse DIRECTORY/IMAGE.raw, with shared content IDs.
"""

import errno
import hashlib
import os
import sys
from collections.abc import Iterator

import numpy as np
import zstandard

from model import BLOCK_SIZE


def read_allocated_blocks(descriptor: int) -> Iterator[tuple[int, bytes]]:
    index = 0
    try:
        while True:
            index = os.lseek(descriptor, index * BLOCK_SIZE, os.SEEK_DATA) // BLOCK_SIZE
            yield index, os.pread(descriptor, BLOCK_SIZE, index * BLOCK_SIZE)
            index += 1
    except OSError as error:
        if error.errno != errno.ENXIO:
            raise


def main() -> None:
    directory, *images = sys.argv[1:]
    content_ids = {hashlib.sha256(bytes(BLOCK_SIZE)).digest(): 0}
    for image in images:
        with open(f"{directory}/{image}.raw", "rb") as disk:
            layout = np.zeros(disk.seek(0, os.SEEK_END) // BLOCK_SIZE, "<u8")
            for index, block in read_allocated_blocks(disk.fileno()):
                digest = hashlib.sha256(block).digest()
                layout[index] = content_ids.setdefault(digest, len(content_ids))
        with open(f"{directory}/{image}.layout.zst", "wb") as output:
            output.write(zstandard.compress(layout.tobytes()))


if __name__ == "__main__":
    main()
