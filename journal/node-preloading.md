# Node preloading

## Problem

The images are known the evening before, but nodes loaded them only if a timer on one host ran `image warm`. A host that was
off missed it, and a restarted node served its first storm from its disk.

## Design

Each node pulls its own share (`src/node/background_loader.cc`). It needs no coordinator, so catching up after a night off is
the same code as a first load. A pass starts 2 s after the list of nodes, or of current and staged versions, has changed.

- **Order:** the blocks of stored profiles, then current versions, then staged ones.
- **Array time:** the [idle window](speculation.md), so three 40 GiB images take at least 175 s at 15,000 reads/s. For 2 s after
  any miss of a desktop, a node preloads at 5% of its share, which leaves the window to hints. Stopping entirely would keep a
  version that is staged in the morning from loading until the evening.
- **Space:** a new block is loaded only while the larger tier is under 90% full, and a block on the disk is copied to memory only
  while that is. A pass therefore evicts nothing that is in use, and cannot loop.
- **Failures:** a node waits 30 s for a map page's owner before it asks the successor, which would read the page again. [All outages share that wait](#stopped-nodes-and-cached-blocks). An
  incomplete version is retried after 10 s, doubling up to an hour, unless the cache is full.

## Map traffic

A 40 GiB version has 320 map pages. These figures are calculated for 1,000 nodes and 30 versions.

| Option | Each node receives | Why not |
|---|--:|---|
| Every node reads every page | 630 MB | After every restart; 630 GB for the site |
| A page's owner pushes its entries to their owners | 0.8 MB | A restarted node would have to make every other node push again |
| One elected node runs `image warm` | 0.8 MB | It needs an election, and must detect every restart |
| A page's owner returns the caller's entries (chosen) | 0.8 MB, in 9,600 calls | |

The call carries a checksum of the list of nodes. If the lists differ, or the owner is of release 0.1, the caller reads the
whole page. Each node starts at another page, and closes the pass's connections at its end.

## `image warm` uses the same loader

Until 0.2.0 the command traversed the map itself and pushed each node its fingerprints: a second traversal with its own failover.
It now sends each node the list of live nodes, and polls. A requested pass differs only in what it does with a block: it may use
the whole array and evict. If a node fails, the command starts new jobs without it.

The expected saving was several hundred lines. It was under 100, including one map traversal for nodes, agents and garbage
collection (`src/image/map_reader.cc`), because jobs, their expiry and polling replace most of the old client. The costs: each node
fetches the manifest and directory page for each job, and the command does not work across releases. Keeping `warm_blocks_v1` for
that would have cancelled the saving.

## Rejected

- Loading while either tier has room. A restart empties the memory, so a version that exceeds the disk would displace the disk's
  oldest segments after every restart.
- Never freeing space, as 0.2.0 did. Once the versions ever published totalled 90% of a disk tier, preloading stopped for good.
  An agent's memory likewise stayed full of old boot sets, which it had protected from eviction.

## Garbage collection

Both daemons mark the blocks of the versions that stay, and erase the others (`src/cache/block_marker.cc`).

| Option | Result |
|---|---|
| Let preloading displace the oldest segments | It reads unchanged images from the array again in each cycle of the log, and loops if the versions exceed the disk |
| Tag each block with its version | A patch shares most blocks with its predecessor, so the tag would be wrong for them. It also changes the format |
| Mark only the node's share of each page | It drops the copies that a node holds for a dead or new owner |
| A Bloom filter of live blocks | It needs memory, and separate handling of blocks that arrive while marking |
| An epoch in each index entry, from whole map pages (chosen) | No more memory. A node receives 20 MiB per distinct 40 GiB map, only while a tier is over 40% full |

The options were compared by reasoning, not timed. `WeeklyPatchTest` covers the chosen one: after each of 12 versions, for 8
combinations of tiers, patch size and removal, reading the live versions causes no array read.

## Stopped nodes and cached blocks

[One loader](loader.md) has since replaced `NodeOutages` and the wait of 30 s.

An independent review by a model found two delays. Each figure is one run of the fault case.

| Case | Cause | Change | Before | After |
|---|---|---|---|---|
| `stopped_nodes_delay_preloading`: 3 of 5 nodes are down | Each reader of a map waited 30 s for each node, and each version had new readers | `NodeOutages` checks all nodes at once, and remembers the result for all readers | 0 of 4 versions in 75 s | All in 33 s |
| `cached_blocks_throttle_preloading`: 32 new blocks of 2,048 | Every block that was not in memory counted as an array read | A block that stays on the disk costs nothing, and a copy to memory or a collection's map page 1 ms | 22 blocks in 42 s | All in 5 s |

The first `NodeOutages` sent heartbeats and read the peers' health. It passed the fault case, but in a unit test with seven stopped nodes the heartbeats marked only three more as failed,
and preloading took 93 s. The wrong guess was that a retry had briefly made a node look healthy. It now calls a method on each node, and uses only the replies.

Versions that an order assigns are preloaded too, after the current ones. An assignment whose desktop is gone therefore keeps its version in the nodes until the version's removal is pending.
