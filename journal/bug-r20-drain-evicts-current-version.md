# R20: `host drain --wait` evicted the current version from the receiver

**Found by** an independent test by a model, of the read path and preloading.

**Symptom.** With superseded versions on the disks, the command exited 0, and the receiver then read 469 of 960 preloaded blocks from the array again,
although the version needed 57% of one disk.

**Cause.** The sender offers obsolete blocks too. The receiver stored them all without freeing space, so its disk tier deleted the oldest segments, which
hold the blocks that no patch has changed. In a rolling upgrade, the copies that a node keeps of resumed nodes' blocks had the same effect.

**Fix.** `CacheCollector::make_space` precedes each block of a transfer or of `image warm`. When the cache is about 90% full, it frees, only as far as needed:
removed versions and blocks that their owners have accepted; then superseded blocks that no desktop has read; then those not read since the previous publish. After that,
the receiver accepts an obsolete block only if its missing share of the live versions still fits. A receiver that has not yet seen the drain waits up to 5 s for the catalog.
All collections share one lock, because they share the cache's marks.

**Cost.** A transfer to a full node waits for up to three collections, which read the maps. Without preloading, a full node now also frees superseded versions
during a transfer. If the live versions alone exceed the disks, or a map read hangs, the oldest segments are still deleted.

**Tests.** The fault case `drain_evicts_current_version`, `DrainOfMostlySupersededBlocksMovesAndKeepsTheCurrentOnes` and `RollingDrainFreesTheBlocksOfResumedNodes`.

If the live versions exceed the receivers' space, the command now fails, through the count of [R25](bug-r25-drain-skips-blocks-of-paused-disk.md).
The fault case is `drain_exceeds_remaining_space`.
