# One loader

## Problem

Node preloading, `image warm` and an agent's boot sets each had their own traversal of a map, their own pacing, and their own way around a hung source.
A node also read maps with a failover of its own, beside the agents' miss policy. The read path had seven classes. A design review expected one loader with
three classes to delete 2,800 lines, most of which [the load plan](load-plan.md) was to replace.

## Design

| Part | Before | Now |
|---|---|---|
| Traversal | A node filtered whole pages by its profile; an agent resolved lists; each had its own rule for errors | `LoadPass`: a plan in its order, or the whole version. Its users supply the map reader, their entries of a page, and what to do with a block |
| A hung source | A node continued after 30 s without any progress. An agent timed out each fetch, kept a table of the unanswered ones, and ran each round twice, with a list of deferred sets | `LoadScheduler`: a job without progress continues in the background, and a later round joins it |
| Pacing | Two token buckets | One, whose rate the caller chooses |
| A node's map reads | Its own ranking, probes and table of outages | The agents' `ClusterSource`, opened at the first read |
| Garbage collection | Two lists of options for the same stages | One enumeration |
| Read classes | Seven | Demand, prefetch and preload. A scan flag and the admission at the array are fields that connections, handshakes and timeouts never see |

The seven behaviors at the array remain, because each is documented and daemons of 0.4.0 send all of them.

**It deleted almost nothing on balance:** about 1,000 lines went, and about 1,000 came. The loops that looked alike were short. Most of the code decides
which tier takes a block, what is garbage, and what `image warm` reports, and each of those rules has a fault case.
An [earlier merge](node-preloading.md#image-warm-uses-the-same-loader) ended the same way. Two further candidates stayed:

- Prefetch's `BlockLoader` is a queue that desktops extend while it runs, through the host cache. A pass has a fixed list, and bypasses that cache for blocks that only the disk takes.
- Without page shares, each node would receive 20 MiB per version after every restart, and for every `image warm --check`.

| Change | Gain | Cost |
|---|---|---|
| Maps through the miss policy | `stopped_nodes_delay_preloading` takes 3 s instead of 33 s | A successor reads a page again if its owner is down, where it used to wait 30 s |
| Only missing blocks are grouped by owner | A round over complete sets sorts nothing (not timed) | |

### What failed

- A map read of the preload class does not leave an owner whose read hangs, because the miss policy tries every path only for a waiting desktop.
  `HungMapStopsNoPreloading` failed for two of three nodes. After 2 s or an error, a second fetch now counts as a waiting scan.
- A set's second part could end successfully after its first had stalled, and the set was then reported as lacking space. The first result that is no success now stays.
