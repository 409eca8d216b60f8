# R21: `image warm` evicted the version that it was loading

**Found by** an independent test by a model, of the read path and preloading.

**Symptom.** The fourth patch of a version that took 63% of `--disk` failed with "the nodes hold only 1283 of the 1600 blocks". Superseded blocks had stayed.

**Cause.** Only preloading collected garbage. The command wrote until the disk tier deleted its oldest segments, which held the version's unchanged blocks.

**Fix.** It calls `CacheCollector::make_space` before each block, as [transfers](bug-r20-drain-evicts-current-version.md) do. A superseded version that the
command names counts as live until a minute after the last warm-up, so that the next version of the same command does not free it.

If other current versions fill the disk, there is no garbage. The command then loads its evicted blocks again, in at most 8 passes, and only as many as were
cached at its start. A cold version that does not fit is still read only once.

**Failed attempt.** Retaining only versions that the node's catalog listed at the start of the job freed a version that was published just before.

**Cost.** On a full node, the command waits for up to three collections.

**Tests.** The fault case `warm_evicts_own_blocks`, and the `WarmUp` tests of `CacheCollectorTest`.
