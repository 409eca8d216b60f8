# R26: a read never returned to a local disk that had paused

**Found by** an independent test by a model, of the read path and preloading.

**Symptom.** During an outage of the array and the nodes, a 2 s pause of the agent's disk left a read of a boot set block pending until the outage ended.

**Cause.** The disk got one attempt, after which the read waited only for the next tier. A node's disk tier did the same, and so did a lookup that
preceded the end of a slow index load.

**Fix.** `DiskTier::fetch_from_next_source`, which agents and nodes share, tries the disk every 500 ms while the disk may have the block and the next tier
has not answered. It sends no read to a disk that is still slow.

**Cost.** None known. A block that is not on the disk takes one more index lookup.

**Tests.** The fault case `slow_disk_read_loses_boot_set`, `FetchThatBypassedAPausedDiskReadsItAgainWhileTheSourceHangs` and
`FetchThatMissedALateIndexReadsTheDiskWhileTheSourceHangs`.
