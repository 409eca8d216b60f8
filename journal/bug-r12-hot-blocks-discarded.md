# R12: a publish or an eviction discarded hot blocks

**Found by** eviction storms, and an independent review by a model, of the read history.

## After a publish: fixed

**Symptom.** A lab booted version 1. Version 2, which nobody read, did not fit on the node beside it. All 256 hot blocks of version 1 were then read again.

**Cause.** To make room for preloading, a node erased every block that was not part of a current or staged version.

**Fix.** The collection keeps the blocks in memory that desktops have requested. Only if space is still lacking, a second one frees those
that were last requested before the previous publish.

**Cost.** On a node without a disk tier, preloading stays incomplete if the recently read blocks and the current versions together exceed 90% of
its memory. One case of `WeeklyPatchTest` required the opposite, and was replaced. Hot blocks that are only on the disk, as after a restart, are not protected.

**Tests.** The fault case `publish_evicts_hot_blocks_in_use`, and `PublishKeepsTheUsedBlocksOfTheSupersededVersion`.

## Eviction without a disk tier: open

**Symptom.** With `--disk 0` and a hot set of 90% of the memory, 16 to 452 of 921 hot blocks are read twice.

**Cause,** from the code: until a second host asks, a hot block looks like the first boot's private blocks, which displace it.

**Failed attempt.** Letting only one in 32 blocks that were read once displace another, which keeps the earlier ones, still gave 48 second reads in one run,
against a limit of 9. It was reverted. With the default disk tier, no block is read twice.

**Test.** The fault case `eviction_rereads_hot_blocks` is expected to fail.

## A publish after a node's restart: open

An independent test of the fix by a model restarted the node before the publish, and all 256 hot blocks were read again. Only the memory cache
records which blocks desktops use. A fix would store that on the disk, and was not attempted. The fault case
`publish_after_restart_evicts_hot_blocks` is expected to fail.
