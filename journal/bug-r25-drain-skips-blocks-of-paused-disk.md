# R25: `host drain --wait` succeeded without moving the blocks of a paused disk

**Found by** an independent test by a model, of the read path and preloading.

**Symptom.** After a 3 s pause of the drained node's disk, the command exited 0, and 616 to 1,856 of the node's 2,000 blocks were missing from the cluster.

**Cause.** A node answers with a miss while it bypasses its disk, and the receiver counted a miss as success. Unit tests showed three more ways to skip
blocks: a failed read of a segment's table, an index that was not loaded yet, and a paused disk of the receiver, which then dropped its writes.

**Fix.** The reply to an offer lists the blocks that were not delivered, and the sender offers those that it still has again. Listing the disk waits for the
index, and repeats failed reads for 30 s. Transfers and `image warm` wait for a minute for a receiving disk to recover. The command fails after 15 minutes
without progress.

**Cost.** A drain lasts as long as the pause. A block that the sender cannot read at all is skipped, and a receiver whose disk fails for over a minute keeps only what
fits its memory, because neither should block every drain. Both nodes need this release.

**Tests.** The fault case `drain_skips_blocks_of_paused_disk`, `TransferDiskPauseTest`, `DrainWaitsForTheIndexOfARestartedNode`,
`DrainRepeatsAFailedReadOfASegmentTable` and `DrainEndsAlthoughEveryDiskKeepsFailing`. The 15-minute timeout has no test.

## Unreadable blocks

A skipped block still gave exit code 0. The command now counts the cached blocks of each current and staged version before and after the drain,
and fails if a deficit does not shrink within 5 s. That also covers a receiver that is full, fails or restarts.

**Cost.** Two passes over the maps. A version that the nodes cannot count within 10 s per page only gets a warning. Since these are counts,
blocks that a cold cluster loads during the drain can offset lost ones.

**Test.** The fault case `drain_skips_unreadable_blocks`.
