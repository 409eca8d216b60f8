# R10: reads waited up to 36 s for one degraded node

The [failover policy](failover-policy.md) has since replaced these mechanisms, and closed or narrowed what this entry lists as open.

**Found by** the simulation, and an independent review by a model, of the read history.

**Symptom.** The slowest read took 36 s with one node on a 10 Mbit/s link, 27 s with a 2.5 s array path, and 6.6 s with two failed nodes.

**Cause.** The first attempt and the relay had no deadline, and the successor had none if the owner failed within 1 s.

**Fix.** `RequestMonitor` supervises every attempt. A plain deadline would send a herd to a saturated array, so it asks the node why the
block is late (`get_read_state_v1`):

| Answer | The request leaves |
|---|---|
| It waits for its turn | Never |
| Its read is overdue, or the node's reads are slow | 2 s after a successful probe of the block; at once after 5 s of failures |
| It is cached, or no answer | After 5 s, unless this agent also has a backlog at the successor |

A direct request no longer waits for a relayed fetch that is over 1 s old, because that fetch depends on the node that the request has left.

**Result.** The slowest reads took 7.3 s, 4.7 s and 5.1 s, in one run each on busy cores. These times include the successor's array read.

**Cost.** The successor reads the moved blocks from the array. The only node of a cluster is not left for a slow link, because nothing
shows whose link is slow.

**Tests.** The fault cases `slow_node_link_stalls_reads`, `slow_node_path_stalls_reads` and `failover_exceeds_six_seconds`.

## Two slow links

An independent test of this fix by a model slowed two of four nodes to 10 Mbit/s, and reads waited 57 to 80 s. A backlog at the successor was
taken for a slow link of the agent. A request now leaves if any of the next three nodes has no backlog. After two slow nodes, the agent
reads the block from the array itself. The fault case is `two_slow_node_links_stall_reads`.

## A failed relay

An independent review by a model, of the read history, slowed one node's link further while agents used relays for it. The relay gave up on that node after up to 3 s,
and the agent, for which both were healthy, did not count that time. In `relay_failure_restarts_deadline`, 4 of 96 reads took up to 8.7 s.
A failed relayed request now counts unless the owner has attributed the delay to the array. The slowest read then took 5.1 to 5.8 s in six runs.

## Overlapping faults

In 17 of the simulation's seeds 1 to 10,000, a request stayed pending for over 6 s although a source was reachable: 8 opens, of up to 8 s, and 9 reads.

- An open waited for an older catalog read that one peer's hung mount delayed, and then met a second hung mount in its own read. It no longer waits for a read that
  is over 250 ms old. Each open still uses only reads that started after it, and waits for the same hosts.
- A silent node was probed as rarely as every 8 s, and now at least every 4 s.

`RequestsMeetTheirLimitUnderOverlappingFaults` has five of those seeds, and passes.

## Overloaded hosts, and the end of a long hang

Seed 4341 had a read of 6.8 s while every daemon restarted. After the deadline, each further node still got 0.7 s, for each of the read's map and data blocks.
Once a healthy node has left a request without any reply, a read that has lost 3 s now gives a node 200 ms to report its state, and then reads the array.
A node that waits for a saturated array answers, and keeps the request. The test is `OverloadedNodesDelayAReadPastItsDeadlineOnlyBriefly`.
Counting the age of each node's unanswered heartbeat was tried first. That test then took 8 s, because each block has other nodes.

Seed 742 waited 6.06 s after a hang of the array, because the grace period after a slow probe could itself last 6 s. It now lasts at most 5 s.

Seed 373 had a read of 6.09 s after the load plan changed its events. Its first map block lost 0.53 s to a corrupt reply, and then took 0.70 s from the successor's memory, which
did not count towards the deadline. After a failover, up to 1 s of a delivery from a cache now counts.

**Still open.** After these two fixes, seeds 1563, 1714 and 2118 had a read of 6.1 to 7.3 s, each with a degraded network and several failing nodes. They pass since later
changes, which may only have altered their events, and [other seeds](release-0.4.md#checks-outside-ci) now exceed the limit. `FirstReadMeetsItsLimitUnderOverlappingNodeFaults` shows one, of 7.6 s, with failing and isolated nodes but no degraded network.

In release 0.4.0, seed 1027 has an open of 6.2 s in a cluster of five hosts. A trace of its catalog calls shows two reads in sequence. The open arrived just after a shared read had started, and
so waited for its end: one host was silent, and its node and then its agent took 0.75 s each to time out. The open's own read then waited 4.7 s for another host, whose mount had hung meanwhile.
The age of a shared read is tested only when a caller arrives. Starting another read for callers that have waited 250 ms was not tried, because it would add reads whenever
the hosts are overloaded. Both waits are [documented limits](../docs/guarantees.md#p3-one-version-per-boot) of clusters with fewer than seven answering hosts.
That seed now passes, perhaps only because its events have changed, so no test shows the slow open.

Seeds 1,000 to 5,199 and 10,000 to 18,399 gave these violations. The rise in slow reads may be chance or a regression; no cause was isolated.

| Build | Slow reads | Slow opens | A block read twice |
|---|--:|--:|--:|
| `8c880d1` | 2, of up to 7.0 s | 3 | 2, without a fault (seeds 12877 and 16503) |
| `25558ad` | 9, of up to 14.5 s (seed 10348) | 4 | 1, by one node process under faults (seed 16024) |
