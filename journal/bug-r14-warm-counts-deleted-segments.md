# R14: `image warm --check` passed although segment files were deleted

**Found by** an independent review by a model (the read path).

**How it showed.** After all of a node's segment files but the oldest were deleted, `image warm` and `--check` exited 0, and 896 of 1,024 blocks
then needed an array read.

**Cause.** Both commands ask the disk tier's index. The periodic check forgot only the missing segments that preceded the first existing one,
because the product itself deletes only the oldest.

**Fix.** The periodic check forgets every missing segment. A report also no longer relies on that check having run: a node's `image warm` job and an
agent's count of its boot set first make the writer list the files and compare their sizes, which finds truncation too. The writer does it because it
alone may change the log's segments. At startup, records beyond a file's end are ignored.

**Cost.** A report opens every segment once, and waits at most 1 s for that. If the disk is slower, it uses the index as it is.

**Tests.** The fault case `warm_counts_deleted_segments`, and `DiskTierTest.FileCheckForgetsExactlyTheBlocksOfDeletedAndTruncatedSegments`.

## Blocks damaged in place

The index still counted a slot with wrong bytes, on nodes and agents. A check now reads each block that is not in memory, at most four at a time,
and forgets a damaged one, which `image warm` then loads again. Blocks of a disk that stays too slow for 10 s count as missing.

**Cost.** Each check reads those blocks from the local disks.

**Tests.** The fault cases `warm_counts_damaged_blocks` and `warm_counts_damaged_boot_set`.
