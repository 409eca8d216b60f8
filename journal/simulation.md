# Deterministic simulation

## Problem

The promises can break when faults overlap, such as a restart during an array outage just after a publish. Tests on real
processes reach few such combinations, and cannot repeat one. [tests/simulation/](../tests/simulation/README.md) describes the result.

## Choices

- **The model stores tags, not bytes.** Every sector repeats a 64-bit tag that names its image block or write. A wrong sector
  then tells where it came from, which selects the promise to report.
- **Images are sparse.** At most 144 blocks have data, placed at the start, across a map page boundary and at a short last
  block. A seed costs about 0.2 s.
- **There are several fault profiles.** At first, seeds with every fault checked only safety and eventual completion. Seeds
  without faults can check P4 for the whole cluster, and seeds with only node and network faults can check a 10 s limit on each
  request. These two stricter checks found four of the five bugs below.
- **Each seed enables a random subset of the fault kinds.** The third bug needs one kind on three nodes at once.

## What failed

Fault durations were at first log-uniform from 10 ms to 30 s, so only one in seven outlasted the 10 s limit. A planted bug that
hides a node's stall was detected by 0 of 25 seeds, and 4,000 seeds missed the third bug below. Now 30% of the faults last at
least 15 s. The planted bug is detected by 10 of 100 seeds, and the third bug appeared in 3 of 2,000.

## Bugs found

None returned a wrong byte or lost a write.

| Promise | Frequency | Cause | Fix |
|---|---|---|---|
| P5 | 2 of 1,000 seeds | A node with an outdated catalog and a hung array path waited for the catalog before any block read. It reported no stall, so agents waited without limit. | Locating a block counts as stall time. |
| P4 | 1 of 1,000 | After two power losses, the disk tier had two damaged copies of a block. Erasing the newer one uncovered the older, so the block was not written again. | The index forgets the older copy too. |
| P5 | 3 of 2,000 | A request found nodes with hung array paths one at a time, at 3.6 s each. With 150 such nodes, that is nine minutes. | A slow failure counts toward the limit of two nodes, and a second stall needs no second grace period. |
| P4 | 1 of 3,000 | A digest was removed and published again under new file names. Nodes with an outdated catalog read the deleted files, and agents failed over. | A missing file causes a catalog refresh. |
| P5 | 1 of 10,000 | An owner behind a flapping link took 6.4 s to fail, and its stalled successor 3.7 s. | After 6 s, a demand read skips the successor. |
| P5 | 1 of 10,000 (seed 6332) | A node with faulty array replies held a read for 7 s without being failed over, and was then cut off, which took 3 s to detect. | Stall detection no longer restarts; see below. |

The first fix for the fourth bug was wrong. The repeated read was a probe of the manifest, so the probe was changed. The same
seed then failed on a data block, which revealed the outdated catalog.

## The 10 s limit

Seed 6332 led to four defects in stall detection, and to a deadline that covered too little. Each row is one deterministic test
of `ClusterSourceTest`.

| Defect | Longest read before | After |
|---|--:|--:|
| A probe for another stalled node restarted the grace period of every node (six stalls, 2 s apart) | 13.7 s | 3.7 s |
| A connection reset erased the stall report | 5.7 s | 3.7 s |
| A late heartbeat reply made an old stall look new | 5.3 s | 3.7 s |
| The stall was evaluated only when a reply arrived, so a heartbeat timeout was added to it | 5.2 s | 3.7 s |
| The 6 s deadline was checked between attempts, not during the successor's | Over 15 s | 6.0 s |

Violations are too rare to compare designs, so a temporary patch printed each seed's longest request. That showed a last
cause: a first read is up to four dependent fetches, three of them of the map, and each had its own deadline. The time lost to
failing nodes now passes from one fetch to the next. Of seeds 1 to 30,000, 9,990 have only node and network faults:

| Code | Seeds | With a request over 6 s | 7 s | 8 s | 9 s | 10 s |
|---|--:|--:|--:|--:|--:|--:|
| 0.1.0 | The first 3,367 | 49 | 14 | 4 | 1 | 1 |
| The five fixes above | The first 3,367 | 14 | 7 | 2 | 1 | 0 |
| The same | 9,990 | 39 | 16 | 8 | 2 | 0 |
| Also one deadline per guest read | 9,990 | 22 | 7 | 0 | 0 | 0 |

The deadline applies only after failures have cost 1 s. An unconditional one would be simpler, but in an array outage or a
saturated storm every host would then read its pending blocks for itself.

## Faults that the simulation lacked

Trials with real disks and mounts broke 0.1.2 in ways that 10,000 seeds had not. The agent's disk never failed, a client never
left writes behind, and a read could wait as long as it liked while the array had a fault. The table has each new fault kind
by itself, on top of the old kinds, with 0.1.2's sources and seeds 1 to 500.

| New fault | Violation | Seeds per 100 |
|---|---|--:|
| A client exits or reconnects with writes in flight | P2 | 35 |
| Failed writeback and eviction | P2 | 8 |
| Disk errors while the agent starts | P5: the desktop never opens | 12 |
| Disk errors at any time | The same | 6 |
| A full agent disk | None | 0 |
| An array hang during a node's fault | P5: the owner's cache was reachable | 2.4 |
| Array I/O errors on half or all reads | P5: a read fails | 1.6 |
| Corrupt or short array replies | The same | 16, 17 |
| A hung or missing repository on one host | P5: a peer could read the catalog | 0.8, 0.6 |

The liveness check alone fails 0.8 per 100 with the old kinds. That is subtracted, except from the array hang's row.

**Liveness.** Each fault records what it impairs and when. A slow request is a violation if it spans 10 s in which its agent and
one source had no fault. Modelling every cache's content would be more exact, but would copy the eviction and placement logic.
Instead, a fifth of the seeds cache every block first and have only faults that lose none.

At first, 300 seeds detected nothing with the array hang or the repository faults. Faults followed each other so closely that no 10 s were free of them, guests
were already blocked in a boot, and the operator drained almost every node at some time. Hence the seeds with sparse faults.

**The dead connection's fix is in the NBD server,** which the simulation replaces. The simulated front end copies that rule,
so seeds now check only the agent's part: the order of writes, and that an open waits for them. The audit checks the server.
Its first attempt, 32 writes of 256 KiB, found nothing in 0.1.2: the first reply to the closed socket ends the connection. One
5 MiB write on a connection of its own has no reply, and exposed the defect in both 40 s runs, as did failed writeback.

The new checks found two defects in the fixes:

| Frequency | Cause | Fix |
|---|---|---|
| 2 of 4,000 seeds | A boot's own catalog read had failed, and it waited for a partitioned peer long after its mount had returned. | It repeats its own read every second. |
| 1 of 5,000 | On a host without a mount, each fetch past the failover deadline waited 1 s for the array before it asked a node. A first read took 10.2 s. | Those fetches wait 250 ms. The read takes 7.2 s. |

## Planted bugs

Seeds 1 to 3,000 contained over 180,000 faults and 7 million guest requests, and none violated a promise. To show that the checks can fail,
`experiments/planted_bugs/run` applies each bug below as a patch, and expects a violation of its promise.

| Promise | Planted bug | Seeds of 500 that detect it |
|---|---|--:|
| P1 | A block from a node is not verified | 43 |
| P2 | The hit path checks the overlay only for a read's first sector | 500 |
| P2 | A flush does not commit the overlay | 55 |
| P2 | Recovery mistakes a failed writeback for power loss | 44 |
| P2 | A new connection does not wait for a closed one's writes | 1 |
| P3 | A boot does not read the catalog | 137 |
| P4 | Misses are not coalesced | 456 |
| P5 | An agent that reaches no node fails the read | 311 |
| P5 | A node does not report its hung array path | 24 |
| P5 | Array errors are not retried | 47 |
| P5 | A read that waits for one source asks no other | 11 |
| P5 | A boot waits for its own host's repository | 5 |
