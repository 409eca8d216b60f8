# R12: a publish or an eviction discarded hot blocks

**Found by** eviction storms, and an independent review by a model, of the read history.

## After a publish: fixed

**Symptom.** A lab booted version 1. Version 2, which nobody read, did not fit on the node beside it. All 256 hot blocks of version 1 were then read again.

**Cause.** To make room for preloading, a node erased every block that was not part of a current or staged version.

**Fix.** The collection keeps the blocks in memory that desktops have requested. Only if space is still lacking, a second one frees those
that were last requested before the previous publish.

**Cost.** On a node without a disk tier, preloading stays incomplete if the recently read blocks and the current versions together exceed 90% of
its memory. One case of `WeeklyPatchTest` required the opposite, and was replaced. No policy can keep both sets if they exceed the memory:
freeing the hot blocks was this bug. The fault case `hot_blocks_stop_preloading` is expected to fail.

**Tests.** The fault case `publish_evicts_hot_blocks_in_use`, and `PublishKeepsTheUsedBlocksOfTheSupersededVersion`.

## Eviction without a disk tier: open

**Symptom.** With `--disk 0` and a hot set of 90% of the memory, 16 to 452 of 921 hot blocks are read twice.

**Cause,** from the code: until a second host asks, a hot block looks like the first boot's private blocks, which displace it.

**Failed attempt.** Letting only one in 32 blocks that were read once displace another, which keeps the earlier ones, still gave 48 second reads in one run,
against a limit of 9. It was reverted. With the default disk tier, no block is read twice.

**Second failed attempt.** Never letting a block that was read once displace another gave 16 second reads. With the same workload, but the first
boot's private blocks before its hot ones, it gave 978, against 7 for the present policy (one run each). It was reverted. Until the second boot,
a node sees the same sequence in both workloads, of blocks that are read once and exceed its memory. One workload needs the earliest of them and the
other the latest, so no eviction policy passes both.

**Test.** The fault case `eviction_rereads_hot_blocks` is expected to fail.

## A publish after a node's restart: fixed

An independent test of the fix by a model restarted the node before the publish, and all 256 hot blocks were read again. Only the memory cache
recorded which blocks desktops use. A node now saves that list when it stops and every minute, and collections read it.

**Cost.** A file of 40 bytes per used block. A crash forgets the last minute's uses, and 0.3.0 saves none before an upgrade.

**Test.** The fault case `publish_after_restart_evicts_hot_blocks`.
