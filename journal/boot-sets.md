# Boot sets

## Problem

Images are known the evening before, yet every host pulled the same 1.7 GB in a storm's first minute. On 150 machines with warm nodes
and restarted agents, release 0.1.2's first boot on a host took 24.0 s, against 13.6 s with the blocks in place. The only remedy was
one timer on one host, which warmed only the nodes.

## Choices

These were decided by reasoning, except where a figure follows.

| Question | Choice | Rejected |
|---|---|---|
| What reaches the agent's disk? | Only what the preloader stores | Write-behind, as at a node: it would write every block of a cold storm, on the disk that takes the guests' flushes |
| Which priority? | Warm-up, without the array fallback | Idle-only requests do not fail over, so one dead node would block every set. With the fallback, agents that start before the nodes would each read the whole set from the array |
| How does a boot go first? | 16 blocks/s while desktops are active, else up to 1,024 | A full stop: a host with 40 working desktops is never idle, and would never load a patch |
| How does a host yield to other hosts' boots? | The array's scheduler, and a total of 2,048 blocks/s per node | A busy signal from nodes: an idle host in a storm is about to need the same blocks, at a higher rate |
| What if the sets do not fit? | Each tier takes a fixed prefix of one order, so a second round transfers nothing | Letting eviction decide, which fetches forever |
| How does a FIFO log keep an old set? | Repeat the pass until it writes nothing, and budget two segments less than the limit | Compaction, which is a second mechanism for the same result |
| How does the tier yield to overlays? | The space policy deletes segment files itself, in the write's thread | The tier's 5 s space check alone: an overlay may be only four times the free space, so it would be refused first |
| A slow disk? | Ask the nodes' caches after 10 ms, and first for the next second | The node's rule, which tolerates 50 ms per read because its alternative is the array |

## What failed

- **Map pages were fetched in every round** when the budget ended inside a version's map: 12 extra fetches an hour in the unit
  test, and up to 20 MiB every 5 minutes for a 40 GiB image. A pass now fetches no block that neither tier would keep.
- **Preloading made a running desktop miss, although it evicted no reused block.** It filled a 127-block cache completely, with
  blocks marked as reused, and displaced only the desktop's manifest and directory page. Fetching those two again had to evict
  reused blocks, which cascaded into 17 misses. Two guesses did not change that number: marking preloaded blocks with one reuse
  instead of 15, and keeping a tenth of the cache free or cold by the cold queue's length. That queue still held blocks that had been
  reused since. An exact count fixed it, and all three changes stayed.

## Measurements

One prepared `recorded` storm with 8 hosts, 160 desktops, 30 s and 15,000 array reads/s, on one 32-core machine with its files on tmpfs:

| Figure | Result |
|---|--:|
| From the pilots' end until `image warm --check` succeeded; the same after restarting all daemons | 22.1 s; 1.7 s |
| Array reads | 0 |
| Bytes from host memory; from nodes | 70.4 GiB; 167 MiB |
| Wait for nodes, per desktop | 0.06 s |
| I/O wait p50, p99 | 4.4 s, 7.8 s |
| The control's | 1.9 s, 5.1 s |

The target, a p99 within 0.3 s of the control's, was missed. The hypervisor took 11 of the 32 cores during the storm, and misses explain
only 0.06 s per desktop, so this run does not show whether it holds on a quiet machine.

One run each with 3 hosts, 12 desktops and a 5 s window, on a 32-core machine at a load average of 60 to 80. They show that the states
work, and are too noisy to rank small differences.

| Workload and state | I/O wait p50, p99 | The control's | Array reads |
|---|--:|--:|--:|
| `recorded`, cold | 18.1 s, 26.3 s | 3.3 s, 4.9 s | 74,644 |
| `recorded`, just-published | 7.2 s, 11.6 s | 2.0 s, 3.2 s | 137,515, with the nodes' preloading |
| `recorded`, prepared | 3.7 s, 6.3 s | 2.9 s, 4.4 s | 0 |
| `recorded`, prepared, no nodes | 4.4 s, 7.3 s | 2.6 s, 4.8 s | 19,970, with readahead; no common block twice |
| `campus`, prepared | 2.5 s, 2.8 s | 2.5 s, 2.7 s | 0 |

## Filling spare disk with the rest of a version

Release 0.2.0 did not do it, on the reasoning that it could save at most the time that a prepared boot still waits for nodes, less the local reads that replace it:

| Prepared storm | Wait for nodes, per desktop |
|---|--:|
| Simulated one-tenth `campus`, `--network 10gbit` | 0.01 s of 10.6 s |
| The same with `--network virtual` | 0.22 s of 12.6 s |
| The 160-desktop `recorded` above | 0.06 s of 14.4 s |
| The small `campus` above | 0.09 s of 12.5 s |
| The small `recorded` above | 0.50 s of 13.7 s |

That is under 4% of a boot. It would cost each host up to 40 GiB of transfer and writes per image instead of 0.6 GiB, on the disk that
the overlays need. It would pay only with every node down, where the small `recorded` storm waited 1.2 s per desktop for the array.

That reasoning ignored CPU time. In a herd on two-core hosts, each fetch also delays every other desktop's hits and writes.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Source | The owner's cache only | Warm-up fetches: with nodes too small for a version, every host would read it from the array |
| Space | Write below 90% of the tier; above it, mark the best 80% and compact the other blocks away | The FIFO log alone: once it is full, each patch would delete the boot sets and fetch the whole tier again |
| Order | Map pages, by their count of profile and history blocks | Image order: 16 GiB holds under half of one 40 GiB image |
| History across patches | One list of block indexes per image name | Fingerprints, which lose every file that a patch rewrites in place. Indexes lose moved files, which the fill covers if it has space |

Prepared herds of 26 desktops on 2 hosts, with one 2 GiB image and a 1 GiB application region. All processes shared four cores and one
virtual disk of a busy machine. Runs alternated in the order of the rows, and are listed in the order of time. Steal time was 15 to 94%
of a core in the first three rounds, and 2 to 16% in the last three.

| Design | I/O wait p50, s | Daemon CPU, s |
|---|---|---|
| Boot sets only | 3.7, 6.5, 6.5; 5.2, 5.4, 4.9 | 26.0, 34.3, 35.8; 31.1, 32.6, 29.8 |
| Filled disk (chosen) | 5.1, 4.1, 4.9; 3.8, 2.8, 4.1 | 25.4, 24.2, 26.0; 23.4, 19.1, 24.2 |
| Filled disk, with readahead from it | 5.8, 4.2, 5.0 | 27.4, 23.5, 27.1 |
| Boot sets only, `--no-readahead` | 4.4, 6.1, 5.9 | 28.5, 34.2, 33.8 |

- The gain is almost all the nodes' CPU time, which falls from 6 to 10 s to about 0.5 s. The agents' barely changes.
- The wait for misses rose, from 0.15 to 0.31 s per desktop to 0.38 to 0.77 s: this disk, which also takes the flushes, is slower than
  a node over loopback. When it lags, the hedge still takes 3 to 16% of the missed bytes from nodes.
- Neither change to readahead made a difference that exceeds the noise.
- The history was not measured in a storm. In its unit test, the first boot after a patch and a restart has no miss instead of 100.
- Not tried: keeping the rest of the version in free memory too, which would avoid the disk reads.
