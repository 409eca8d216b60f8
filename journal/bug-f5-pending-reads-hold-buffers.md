# F5: Pending reads held the shared buffers

**Found by** an independent review by a model, of the front ends.

**How it showed.** One hung 8 MiB read blocked its desktop's cached reads. A hung source, or a client with 32 stalled connections, slowed other
desktops' reads 15-fold.

**Cause.** The budget had a threshold only for each connection, and a hung read used up even the one block that a connection is guaranteed.

**Fix.** A desktop may hold half of the budget, and an image version two thirds. Once a connection's oldest read has waited 1 s, its pending reads
no longer count against the guaranteed block, so every other request advances one block at a time. Such an excess read is repeated instead of
queued if the client has yet to take earlier replies, which keeps the memory bounded.

**Failed attempts.** Charging the excess reads to the shared budget while they waited exhausted it again: 5.83 s against 0.33 s. With the former
budget of 20 MiB, the version's threshold cut one image's concurrent misses below the 280 that `test_hung_no_copy_source_delays_no_other_image`
expects, so the budget is now 28 MiB. An independent review of the fix by a model then found that the excess reads had no bound across desktops:
after a 3 s pause, 5,120 of them took the RSS to 184 MiB against a limit of 131 MiB. At most 128 now fetch at a time, and the others complete only from
memory or the overlay. A second review found that those others waited for the 128 even after their own budget had recovered, so a hung source stalled another
image (`hung_source_blocks_sharing_image`, `hung_source_blocks_excess_reads`). They now wait for either, and hold no reservation meanwhile.

**Blocks of other caches.** A read that waits for those 128 once requests its block as optional, which a node serves from its cache or declines.
Without a bound on these fetches, the RSS reached 163 MiB. With 512 for each version, it is 112 to 113 MiB, against 107 to 109 MiB without them.

**Still open.** `full_queue_blocks_cached_read`: a connection with 64 hung requests (128 with vhost-user) accepts no more, and an agent sends a node
no more fetches of a version once 224 hang there.

**Why a limit must exist.** An NBD socket is a byte stream, so the server reaches a request only by consuming all earlier ones that do not fit the kernel's buffer. It may neither fail
a hung read nor answer it yet, and its reply needs the client's arbitrary 64-bit cookie. So it stores at least 8 bytes for each, and any memory limit bounds their number.
The same holds for a node's connection. A vhost-user device is bounded only by its 256 queues of 1,024 entries.

**Attempt.** With a limit of 4,096 the case passed, and failed again with 4,096 hung reads. That only moves the limit and multiplies a connection's
memory for requests by 64, while QEMU sends at most 16, so it was reverted.

**Cost.** Up to 16 MiB more within the agent's memory limit, and two more atomic additions for each reservation.

**Tests.** The cases `outage_blocks_cached_requests`, `outage_blocks_node_cached_read`,
`hung_source_slows_other_images`, `stalled_client_slows_other_desktops` and
`array_pause_exceeds_memory_limit`, and
`StalledReadsBlockNeitherOtherReadsNorWrites`.
