# Eviction

## Problem

With memory for a quarter of the distinct blocks and no disk tier, at most 1% of the common boot blocks
may be read from the array twice, although antivirus scans run between and during the boots.

- Host caches hide popularity. An owner sees a boot block once per host, and then not again.
- Boot blocks are idle for most of the day, so a policy that ages by time or traffic discards them.
- Every host scans the same image, so at the owner a scanned block looks as popular as a boot block.
- A guest reads a block in several small requests, which look like reuse to a host cache.

## Method

`experiments/eviction` replays 600 boots in two bursts on 15 hosts, with one scan per host in requests
of 16 KiB. Host caches and the node tier use the same policy. It models no prefetch or latency, treats
the nodes as one cache, and is deterministic (one seed). A block is common if 90% of its image's boots
read it. The first 128 MiB of each scan counts as boot reads, because an agent needs time to recognize
a scan.

| Scenario | Boots | Scan per host | Distinct blocks | Node memory / common blocks | Host cache |
|---|---|---|--:|--:|---|
| A, B | recorded | 512 MiB | 100,772 | 1.5 | 256 MiB, 2 GiB |
| C, D | recorded | whole image, up to 4 GiB | 137,388 | 2.0 | 256 MiB, 2 GiB |
| E, F | `campus`, one-tenth scale | 512 MiB | 124,116 | 1.2 | 256 MiB, 2 GiB |
| G, H | `campus`, one-tenth scale | whole image, 4 GiB | 196,608 | 1.9 | 256 MiB, 2 GiB |

`MemoryCache` takes two hints from its callers: the offset of a read, and whether it belongs to a scan.
The other policies get neither, so compare them with the row without hints.

## Results

Common blocks read twice, in percent:

| Policy | A | B | C | D | E | F | G | H |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| LRU | 99.7 | 24.6 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 |
| S3-FIFO | 83.9 | 14.7 | 97.2 | 99.3 | 90.6 | 97.2 | 36.1 | 66.9 |
| S3-FIFO, counts to 15 | 17.0 | 0.0 | 17.7 | 35.1 | 35.7 | 81.2 | 0.0 | 4.7 |
| W-TinyLFU, 1% window | 11.6 | 0.0 | 9.1 | 0.0 | 19.7 | 17.5 | 1.7 | 1.8 |
| W-TinyLFU, 10% window | 14.9 | 0.5 | 4.5 | 0.2 | 14.0 | 17.3 | 1.4 | 4.1 |
| MemoryCache, no hints | 0.0 | 0.0 | 6.2 | 3.0 | 18.2 | 24.5 | 0.0 | 5.1 |
| MemoryCache, offsets | 0.1 | 0.0 | 6.8 | 0.0 | 18.5 | 19.3 | 0.0 | 0.0 |
| MemoryCache, scan class | 0.0 | 0.0 | 0.0 | 0.0 | 18.2 | 20.1 | 0.0 | 0.0 |
| MemoryCache, both | 0.1 | 0.0 | 0.0 | 0.0 | 18.5 | 19.1 | 0.0 | 0.0 |

Array reads per distinct block:

| Policy | A | B | C | D | E | F | G | H |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| LRU | 4.58 | 1.21 | 6.35 | 5.31 | 6.46 | 3.79 | 5.21 | 5.73 |
| S3-FIFO | 3.56 | 1.40 | 5.50 | 5.42 | 4.53 | 3.05 | 5.01 | 5.04 |
| S3-FIFO, counts to 15 | 3.33 | 1.39 | 5.29 | 4.97 | 4.05 | 2.65 | 4.85 | 4.80 |
| W-TinyLFU, 1% window | 2.94 | 1.41 | 5.01 | 4.70 | 3.44 | 2.77 | 4.63 | 4.26 |
| W-TinyLFU, 10% window | 3.11 | 1.42 | 5.03 | 4.69 | 3.65 | 2.79 | 4.74 | 4.39 |
| MemoryCache, no hints | 3.34 | 1.40 | 5.17 | 4.93 | 3.84 | 2.46 | 4.84 | 4.75 |
| MemoryCache, offsets | 3.34 | 1.40 | 5.19 | 4.79 | 3.84 | 2.34 | 4.84 | 4.64 |
| MemoryCache, scan class | 3.36 | 1.40 | 4.91 | 4.91 | 3.84 | 2.44 | 4.56 | 4.52 |
| MemoryCache, both | 3.39 | 1.40 | 4.91 | 4.91 | 3.84 | 2.36 | 4.56 | 4.52 |

Host cache misses, in millions:

| Policy | A | B | C | D | E | F | G | H |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| LRU | 4.69 | 0.44 | 5.47 | 1.38 | 5.66 | 1.08 | 6.53 | 2.35 |
| S3-FIFO | 4.84 | 0.44 | 5.67 | 1.61 | 5.82 | 1.19 | 6.73 | 2.73 |
| S3-FIFO, counts to 15 | 4.84 | 0.44 | 5.66 | 1.37 | 5.83 | 1.15 | 6.73 | 2.53 |
| W-TinyLFU, 1% window | 4.71 | 0.44 | 5.48 | 1.07 | 6.08 | 0.84 | 6.94 | 1.62 |
| W-TinyLFU, 10% window | 4.48 | 0.44 | 5.23 | 1.08 | 5.66 | 0.85 | 6.52 | 1.66 |
| MemoryCache, no hints | 4.69 | 0.44 | 5.49 | 1.17 | 5.67 | 0.90 | 6.56 | 2.22 |
| MemoryCache, offsets | 4.65 | 0.44 | 5.40 | 1.08 | 5.62 | 0.85 | 6.49 | 1.63 |
| MemoryCache, scan class | 4.68 | 0.44 | 5.44 | 1.07 | 5.67 | 0.89 | 6.53 | 1.66 |
| MemoryCache, both | 4.65 | 0.44 | 5.40 | 1.08 | 5.62 | 0.85 | 6.49 | 1.62 |

## What each change gains

- **Plain S3-FIFO fails in every scenario.** Its counts stop at 3, so a block that two hosts read soon
  displaces one that all read. Counting to 15 is the largest single gain (A: 83.9% to 17.0%).
- **Rejecting the new block** when eight examined blocks are all in use, and aging only for a reused
  candidate, is the "no hints" row (A: 17.0% to 0.0%; F: 81.2% to 24.5%). It also bounds the work of an
  insertion; plain reinsertion with counts of 15 can traverse the whole cache 15 times.
- **The scan class** removes what remains in C, D and H.
- **Offsets** matter in the host cache, for a scan that is not recognized: 26% fewer misses in H.
- **A separate cold queue** corrected a mistake. The first version kept reused and other blocks in one
  queue. A node's request log showed blocks with five uses being rejected: reused blocks lie in long
  runs, so eight probes found no victim although there were many. Without hints, C fell from 23.5% to
  6.2% and D from 11.8% to 3.0%.
- **W-TinyLFU** is the best of the published policies, and without hints it is better than `MemoryCache`
  in D, F and H. It halves all counts after a fixed number of accesses, scans included, so an idle
  block's count decays during the day. It needs 13% fewer array reads in A, but rereads 11.6% of the
  common blocks there. It was not tried with hints.

## Memory barely larger than the common blocks

No policy reaches 1% in E and F. The first guess was that boot blocks age too fast. Ten variants (2, 4 or
8 probes; counts kept in the ghost table; aging only by a candidate with an equal or higher count) all
gave 16.6% to 24.7%. The times of the rereads showed the cause. They come 10 to 15 s into the storm, as the
cache fills. The first boots' blocks have then had few requests, like the thousands of application blocks
around them. Counts cannot tell them apart, but the kind of request can, and the model above has no kinds.

`simulate_storm` runs the production agents. With `--node-memory 134MiB`, a quarter of the floor, and a
temporary count of the common blocks that the array served twice:

| Change, each on top of the previous | `--desktops 125 --window 30s`, seeds 1 to 3 | `--workload eviction`, seeds 1 to 3 |
|---|--:|--:|
| None | 14.4% | 13.9%, 14.7%, 13.4% |
| Blocks that a profile prefetches get their own queue, and displace other reused blocks | 2.6% | |
| Readahead starts with the maximum count, since other hosts ask only after the leader has read it | 1.5% | |
| A node's probation queue is 3% instead of 10% | 1.1% | |
| Prefetched blocks also start with the maximum count; the work per insertion is bounded | 0.7%, 1.1%, 1.0% | 2.0% |
| A block that three desktops await at once is common too, since boots in lockstep prefetch nothing | | 0.8%, 0.6%, 1.1% |

With `--agent-memory 512MiB`, so that the second burst reaches the nodes, seed 1 went from 14.2% to 0.9%,
and its p99 boot from 21.4 to 20.4 s. With whole-image scans and 205 MiB, no common block was read twice.

**The cost:** with 8 GiB host caches, all array reads rose from 2.1 to 2.6–2.9 times the floor, and the median
boot from 10.8 to 11.0 s. The nodes now keep common blocks that every host already has, instead of application
blocks. With 512 MiB host caches, array reads fell from 5.1 to 4.9 times the floor.

What failed: marking a leader's demand reads gained nothing, so requests carry no such flag. Treating
all readahead as common gave 14.8%, because its unused blocks overflow the queue. Two waiters instead of three
gave 0.9%, 0.6% and 1.1%.

## Recognizing a scan

`ScanDetector` first needed a sequential stream of 128 MiB or a volume of 2 GiB, since a boot can read nearly as
much. A scan of small files could therefore become a leader and add 2 GiB to the shared profile. Now a desktop
that has read 32 MiB, and then at most 4 MiB in 20 s, has booted. It can no longer become a leader, and 256 MiB
of reads that no profile predicts make it a scan. These thresholds are reasoned, not measured: no recording has
an antivirus scan. A large application launch or a guest reboot that is taken for a scan gets a lower priority
at the array, and its reads do not count as uses.

Readahead in a stream of over 8 MiB does not count as a use either, so the start of a sequential scan does not
get the maximum count. With only one scan per host, that changed little (2.00% to 1.95%).

## Several leaders

In release 0.1.0, up to four boots per version added their private blocks to the shared profile. Hosts prefetched them
(520,000 profile prefetches on real processes, against 377,000 simulated with one leader), and the common queue
overflowed. Simulated `eviction`, seed 1, reread 8.8% of the common blocks, and an overloaded machine 12%
([fault-workloads.md](fault-workloads.md)).

[Co-leaders](boot-profiles.md#co-leaders) share nothing. Seeds 1 to 3 of `simulate_storm --scale tenth --workload eviction
--node-memory 134MiB` now reread 1.07%, 0.76% and 0.65%.

A boot in a stream of over 8 MiB also gets no new role. Fifteen scans had become leaders, and without them array reads
fall from 2.9 to 2.5 times the floor.

## Where the target is missed

**The first leader's private blocks** still enter the profile, and seed 1 above exceeds 1%. A node cannot tell them
from common blocks; the profile would have to drop blocks that followers pass without reading.

**A scan that precedes the first boot.** On real processes, before the changes of the last two sections:

```
bootcache-bench storm --workload eviction --scale small --hosts 6 --desktops 90 --window 24s \
  --think-time 3s --image-size 768MiB --boot-size 90MiB --application-size 150MiB \
  --scan-size 768MiB --node-disk 0
```

Seeds 1, 2 and 3 reread 1.8%, 4.1% and 0.2% of the common blocks. In a request log of seed 2, all of 14
sampled blocks had been read by a scan, and evicted, before any boot had requested them. Two changes to
the first version did not help: ranking never-used blocks below those used once (4.3% to 4.1%), and
recognizing scans after 24 MiB (8.5%). Only knowledge of the boot profile could protect such blocks.
With the disk tier, the same storm rereads no block.

## Speed

`experiments/memory_cache_speed`, 32 GiB, six runs on a loaded virtual machine without huge pages:

| Hit, CPU time | 1 thread | 8 threads |
|---|--:|--:|
| 100 hot blocks | 36 to 43 ns | 235 to 407 ns |
| 21,600 hot blocks | 214 to 431 ns | 491 to 737 ns |

A spin lock in place of each shard's mutex, with no write to a saturated entry, gave 32 to 34 ns with one
thread and 292 to 332 ns with eight, so the mutex stayed. The time with eight threads is probably the
transfer of cache lines between cores, which the buffer's reference count needs even without a lock.

In the first version, an insertion took 0.9 to 1.5 µs at the median. The longest of a million took 0.7 to 4.1 ms, preemption
included, because a rehash moves at most one shard of about 4,096 entries.
