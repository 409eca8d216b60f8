# R14: `image warm --check` passed although segment files were deleted

**Found by** an independent review by a model (the read path).

**How it showed.** After all of a node's segment files but the oldest were deleted, `image warm` and `--check` exited 0, and 896 of 1,024 blocks
then needed an array read.

**Cause.** Both commands ask the disk tier's index. The periodic check forgot only the missing segments that preceded the first existing one,
because the product itself deletes only the oldest.

**Fix.** The periodic check forgets every missing segment. A report also no longer relies on that check having run: a node's `image warm` job and an
agent's count of its boot set first make the writer list the files and compare their sizes, which finds truncation too. The writer does it because it
alone may change the log's segments. At startup, records beyond a file's end are ignored.

**Cost.** A report opens every segment once, and waits at most 1 s for that. If the disk is slower, it uses the index as it is. A report still reads no
slot, so it counts a block whose bytes were damaged in place; reading would make each check read the whole image.

**Tests.** The fault case `warm_counts_deleted_segments`, and `DiskTierTest.FileCheckForgetsExactlyTheBlocksOfDeletedAndTruncatedSegments`.
