# R16: Boot set preloading read at 2.5 times the array's rating

**Found by** an independent review by a model (the read path).

**How it showed.** At a rating of 100, publishing a version that inherited a profile caused 251 to 254 array reads per second, with no desktop running.

**Cause.** Agents fetched boot sets in the class of `image warm`, which may use the whole array.

**Fix.** They use the idle-time class of the nodes' own preloading, unless `image warm` has requested a version. The protocol already had that class.
It never fell back to the array, so that fallback was added for a cluster without nodes. The case now measures 75 reads per second.

**Cost.** Boot sets load at no more than 75% of the rating, and wait while the array is busy.

**Tests.** The fault case `boot_set_preload_exceeds_rating`, `PreloaderTest.UsesOnlyIdleArrayTimeUntilLoadingIsRequested` and
`PreloaderTest.LoadsFromTheArrayInAClusterWithoutNodes`.

## Regression: one node's failed mount stopped every agent's boot sets

An independent test of this fix by a model found a new boot set still not loaded after 80 s, while one node got `EIO`. A node fails an idle-time
read at once, so it reports no stall, and agents asked no other node. They now ask up to three. If the error says that the source is unavailable,
they first need a successful probe of the block, which delays that failure by 250 ms. A transient error can cause a second read of its block.
The fault case is `failed_node_mount_stops_boot_sets`.
