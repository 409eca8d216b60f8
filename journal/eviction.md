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
| MemoryCache, no hints | 0.0 | 0.0 | 23.5 | 11.8 | 21.3 | 33.6 | 0.2 | 9.9 |
| MemoryCache, offsets | 0.1 | 0.0 | 23.0 | 0.0 | 21.5 | 34.1 | 0.3 | 8.6 |
| MemoryCache, scan class | 0.0 | 0.0 | 0.0 | 0.0 | 21.3 | 32.6 | 0.0 | 0.0 |
| MemoryCache, both | 0.1 | 0.0 | 0.0 | 0.0 | 21.5 | 29.1 | 0.0 | 0.0 |

Array reads per distinct block:

| Policy | A | B | C | D | E | F | G | H |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| LRU | 4.58 | 1.21 | 6.35 | 5.31 | 6.46 | 3.79 | 5.21 | 5.73 |
| S3-FIFO | 3.56 | 1.40 | 5.50 | 5.42 | 4.53 | 3.05 | 5.01 | 5.04 |
| S3-FIFO, counts to 15 | 3.33 | 1.39 | 5.29 | 4.97 | 4.05 | 2.65 | 4.85 | 4.80 |
| W-TinyLFU, 1% window | 2.94 | 1.41 | 5.01 | 4.70 | 3.44 | 2.77 | 4.63 | 4.26 |
| W-TinyLFU, 10% window | 3.11 | 1.42 | 5.03 | 4.69 | 3.65 | 2.79 | 4.74 | 4.39 |
| MemoryCache, no hints | 3.39 | 1.39 | 5.38 | 4.70 | 3.88 | 2.55 | 4.87 | 4.76 |
| MemoryCache, offsets | 3.39 | 1.39 | 5.37 | 4.52 | 3.87 | 2.54 | 4.87 | 4.59 |
| MemoryCache, scan class | 3.39 | 1.39 | 4.91 | 4.75 | 3.87 | 2.53 | 4.65 | 4.63 |
| MemoryCache, both | 3.40 | 1.39 | 4.90 | 4.75 | 3.87 | 2.50 | 4.66 | 4.64 |

Host cache misses, in millions:

| Policy | A | B | C | D | E | F | G | H |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| LRU | 4.69 | 0.44 | 5.47 | 1.38 | 5.66 | 1.08 | 6.53 | 2.35 |
| S3-FIFO | 4.84 | 0.44 | 5.67 | 1.61 | 5.82 | 1.19 | 6.73 | 2.73 |
| S3-FIFO, counts to 15 | 4.84 | 0.44 | 5.66 | 1.37 | 5.83 | 1.15 | 6.73 | 2.53 |
| W-TinyLFU, 1% window | 4.71 | 0.44 | 5.48 | 1.07 | 6.08 | 0.84 | 6.94 | 1.62 |
| W-TinyLFU, 10% window | 4.48 | 0.44 | 5.23 | 1.08 | 5.66 | 0.85 | 6.52 | 1.66 |
| MemoryCache, no hints | 4.67 | 0.44 | 5.47 | 1.16 | 5.66 | 0.91 | 6.54 | 2.25 |
| MemoryCache, offsets | 4.65 | 0.44 | 5.41 | 1.08 | 5.64 | 0.89 | 6.50 | 1.70 |
| MemoryCache, scan class | 4.67 | 0.44 | 5.43 | 1.07 | 5.65 | 0.90 | 6.52 | 1.71 |
| MemoryCache, both | 4.65 | 0.44 | 5.42 | 1.08 | 5.64 | 0.88 | 6.50 | 1.69 |

## What each change gains

- **Plain S3-FIFO fails in every scenario.** Its counts stop at 3, so a block that two hosts read soon
  displaces one that all read. Counting to 15 is the largest single gain (A: 83.9% to 17.0%).
- **Rejecting the new block** when eight examined blocks are all in use, and aging only for a reused
  candidate, is the "no hints" row (A: 17.0% to 0.0%; F: 81.2% to 33.6%). It is worse in C and H, where
  scans look reused. It also bounds the work of an insertion; plain reinsertion with counts of 15 can
  traverse the whole cache 15 times.
- **The scan class** removes what remains in C, D and H. No counting policy can replace it.
- **Offsets** matter in the host cache, for a scan that is not recognized: 24% fewer misses in H.
- **W-TinyLFU** is the best of the published policies, and without hints it is better than `MemoryCache`
  in C, D, E, F and H. It halves all counts after a fixed number of accesses, scans included, so an
  idle block's count decays during the day. It needs 13% fewer array reads in A, but rereads 11.6% of
  the common blocks there. It was not tried with hints.

## The target is missed in E and F

No policy reaches 1% when the common blocks are 84% of the memory. The first guess was that boot blocks
age too fast. Ten variants (2, 4 or 8 probes; counts kept in the ghost table; aging only by a candidate
with an equal or higher count) gave 16.6% to 24.7%, and raised F's array reads from 2.50 to between
2.84 and 3.32.

The times of the rereads showed the cause. Most come 3.3 s after the first read: one boot leads the next
boot of its image by that much, just as the cache fills. Its blocks have been read once, like the
thousands of application blocks around them, so counting cannot tell them apart. The ratio is a result
of the reduced scale, where the common blocks do not shrink. With the disk tier, no block is reread.

## Speed

`experiments/memory_cache_speed`, 32 GiB, six runs on a loaded virtual machine without huge pages:

| Hit, CPU time | 1 thread | 8 threads |
|---|--:|--:|
| 100 hot blocks | 36 to 43 ns | 235 to 407 ns |
| 21,600 hot blocks | 214 to 431 ns | 491 to 737 ns |

A spin lock in place of each shard's mutex, with no write to a saturated entry, gave 32 to 34 ns with one
thread and 292 to 332 ns with eight, so the mutex stayed. The time with eight threads is probably the
transfer of cache lines between cores, which the buffer's reference count needs even without a lock.

An insertion takes 0.9 to 1.5 µs at the median. The longest of a million took 0.7 to 4.1 ms, preemption
included, because a rehash moves at most one shard of about 4,096 entries.
