# R15: Preloading stopped after a full disk or added nodes, and crawled on a path that became slower

**Found by** independent reviews by a model (recorded histories, and the read path). The slow tail had been seen before, without a cause.

## After a full disk

**How it showed.** Another file filled a node's file system for 8 s. 100 s later, a boot needed 1,539 array reads.

**Cause.** A version stayed loaded, whatever the cache lost. An emptied disk tier also stopped measuring the free space, so its limit stayed 0.

**Fix.** The cache counts losses: deleted segments, failed reads, and evictions from memory that no larger disk backs. Every 20 s, a version whose pass
began before a loss becomes pending again. A full cache is checked only every 30 minutes, because that pass can only report the version as incomplete.
It collects no superseded version, since whatever displaced the blocks is in use. Regained space ends the retry backoff.

The first attempt lacked the measurement by an empty tier, which the unit test revealed.

## After adding nodes

**How it showed.** A node that was 90% full stayed so after five nodes were added, and about 174 of 2,048 blocks were read on demand.

**Cause.** Collections freed only obsolete versions, and never blocks that other nodes had come to own.

**Fix.** A node that lacks space frees the blocks whose owners have accepted its offers. Those of an owner that is down stay, because the node may be serving them.

## On a slower path

**How it showed.** A node whose path gained 60 ms preloaded 2 blocks per second of its share of 100, once the others had finished.

**Cause.** One reader cannot tell its own slow path from a queue in the array. Nodes compare their delays, but only while the others read.

**Fix.** If no peer reports a delay, and the rise has lasted a second, the preloading node asks two peers to probe a block. Adopting any lasting latency
as the new base was rejected: preloading would then compete with another user that keeps the array busy. A rise of over 8 ms on every node's path, or
on that of a cluster's only node, therefore counts as a queue at first.

**Failed attempt.** Adopting a latency that had lasted a whole 30 s period as the base, without further drift, passed `slower_array_stops_preloading`.
It failed `IdleReadsStopWhenLatencyRisesAndResumeIfASmallRiseIsPermanent`, which requires that idle-time reads stay stopped after such a rise, because another
user's standing queue gives the same samples. It was reverted.

**Fix for a rise on every path.** The samples cannot tell the two causes apart, so the rate is a compromise between them. After a whole period at the new latency, idle-time
reads may take 25% of the rating instead of 75%, and they yield to any further rise, which their own load causes in a real queue. `slower_array_stops_preloading` passes, and so does
that unit test, unchanged. A fixed minimum of 25% was rejected without a run, because it would not yield to a short burst. The cost is up to 25% more load on an array
whose latency is high but does not depend on that load.

## Cost

A pass over the maps after each loss, one compaction of a full disk tier after a transfer, and two probes a second from a node whose preloading is slowed.

## Tests

The fault cases `preloading_not_resumed_after_full_disk`, `added_nodes_do_not_resume_preload` and `preloading_slow_tail`. In `BackgroundLoaderTest`:
`ReloadsWhatAFullFileSystemHasDisplaced`, `FullNodeFreesTheBlocksOfAddedNodesOnceTheyHaveThem` and
`SlowerPathLimitsPreloadingOnlyIfIdleNodesMeasureTheSameDelay`.
