# Disk tier

## Problem

Without a second tier, eviction and restarts send a second herd to the array. With memory for a
quarter of the blocks, the best policies in [eviction.md](eviction.md) still read each block 1.2 to
4.9 times. But the local disk also holds the overlays, and it can be slow, full, hung or damaged.

## Layout

`experiments/disk_tier_speed`, three alternating runs, one thread, direct I/O on a shared virtual
disk:

| Layout | Blocks written per second |
|---|--:|
| One file per block | 3,047 to 3,233 |
| Segments, one block per write | 2,026 to 2,274 |
| Segments, 32 blocks per write | 20,845 to 25,136 |

Segments alone are slower than files, because each append also rewrites a page of the table. The
whole gain comes from batching. The writer takes whatever accumulated during its previous write, so
batches grow with the load and no block waits for a timer.

- A verified read takes 165 to 274 µs. Opening the file is 4 to 7 µs of that, so the tier caches no
  descriptors, and a deleted segment returns its space at once.
- Loading the index of a full 64 GiB tier reads 64 MiB and took 0.14 s. The node listens meanwhile and
  its misses wait, because a refused connection would send agents to a cold successor.
- The index of those 1,048,576 blocks grew the heap by 21.4 MiB. An open-addressing table of full
  fingerprints would need about 80 MiB (calculated), more than a daemon's 64 MiB allowance.
- One preallocated file with reused slots was not built. It would reserve its space, and could return
  it only by punching holes.

Deleting the oldest segment discards boot blocks first, since they were read first. They are also
the blocks that memory keeps, and a block is written again when it leaves memory. The remaining cost:
a node whose tier has wrapped around rereads them after a restart.

## Eviction before the write has completed

| Option | Objection |
|---|---|
| Write before replying | Adds the disk's latency to every miss. |
| Drop writes when a fixed queue is full | A burst causes rereads although the disk is healthy. |
| Block when a fixed queue is full | Slows a node with 20 GiB of free memory to its disk's speed. |
| Count only the evicted blocks (chosen) | Needs a callback from the memory cache. |

Unwritten blocks share their bytes with the memory cache, so they cost nothing until they are evicted.
At 10 MiB of evicted blocks the node applies backpressure, and it never holds more than 20 MiB.
Delaying new misses is not enough, because thousands of prefetches can already be in the array
scheduler's queue. Backpressure therefore pauses that scheduler, which also keeps its priority order.

## A disk that is slow or hung

A timeout per read cannot tell a hung disk from a deep queue on a good one. `DiskReadMonitor` uses the
completion rate instead: it bypasses a disk that falls 2 s behind a rate of 20 reads per second.
Backpressure that lasts 3 s marks the tier degraded, and it then drops writes until it has caught up.
In the simulated tests, 900 consecutive reads take under 7 s with a hung disk. With 300 ms per disk
read they take under 5 s, instead of 270 s.

The timeouts first measured elapsed time. A node that was paused for 2.8 s with a read in flight then
classified its healthy disk as hung, and read 14 to 27 cached blocks from the array again. Now the
read, write and load timeouts count intervals of 250 ms, so a pause of any length counts as one.

The initial design reported a hung disk in heartbeats. That would move the node's whole share to cold
successors, although its memory and array path still work, so the node bypasses the disk instead.

## A bug that the simulation found

After two power losses a block had two damaged copies. Removing the newer one from the index exposed
the older, so the block was not written again and cost a second array read. A failed read now also
removes the earlier copies.

## Memory outside the cache

A queued reply keeps its block allocated after eviction, so each paused agent could add 16 MiB to a
node's RSS. `test_replies_for_paused_agents_stay_within_the_memory_limit` pauses 12 agents with 2,304
requests at a node with `--memory 32MiB`, whose RSS limit is 97.6 MiB, and then resumes them.

| Change | Peak RSS |
|---|--:|
| None | 175 MiB |
| Charge unsent replies to the cache; beyond half of it, disconnect the longest queues | 93 to 107 MiB while paused, 143 to 159 MiB after resuming |
| Also run at most 64 disk reads at once | 93 to 98 MiB |
| Leave 64 replies uncharged instead of 256 | 83 to 104 MiB |

The second row exposed another unbounded queue. The resent requests were 1,600 disk hits, and the disk
threads filled their buffers faster than the main loop inserted them into the cache. Four of the last
row's ten runs exceed 97.6 MiB. The pending requests take up to 17 MiB of that, and were
[bounded later](pending-requests.md).

The node counts replies at every 32nd eviction, so hits and a node that is not full pay nothing. A reply
whose block is still cached is charged twice. Reference counts would be exact, but the write-behind
buffer and the simulated network share buffers too, so that was not built.

## Loading a large index

Lookups used to wait 4 s for the index, which 250 GiB at 10 ms per operation exceeds: `large_disk_tier_restart_rereads` read all of its 256 blocks from the array again, and now reads none.
The timeout now applies to every 64 segments. Restarting it at any progress was rejected, because a disk with 1 s per operation would then hold all misses for minutes.
The newest segments load first, and a lookup ends once its block is indexed. The cost is that a block which the tier lacks waits for the whole index, at worst 62 ms per segment.
