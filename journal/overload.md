# Raising the load on one host

## Problem

A host of the `dense` site boots 150 desktops in 240 s. Each reads 2.5 GiB, writes 270 MiB and flushes 1,070 times, so the host serves 1.6 GB/s of reads,
175 MB/s of writes and 670 flushes a second. The target is a p99 I/O wait of 10 s. What gives first at that load and beyond it, and does anything collapse?

## Method

An agent, its node, the array and a vhost-user replay share eight cores, and every byte is checked. Most runs use a **quarter-size boot** (640 MiB, 5 s of think time) at four times
the arrival rate, 30 boots in 12 s. That keeps every rate and the concurrency, so multiply their waits by four.

The **modelled disk** is ext4 on a loop device, whose serial FUSE back end takes 1 ms per cache flush, and 450 or 2,000 MB/s behind a 4 MiB write cache. Its own copies and wake-ups use the same cores,
so it is slower than a real disk with those figures. The **virtual disk** is the machine's own, with ext4 without a journal, where a synchronous write takes 0.6 ms.

Lists are three runs in shuffled order on a 32-core virtual machine, which ran four such hosts at once. Figures marked *loaded* are single runs at a load average of 50 to 300.

## Where the time goes

Full-size boots at the real rate, with every read a hit: 25 boots in 40 s, *loaded*, before the changes below. This first disk model added its own copying to the time of 450 MB/s, and delivered about 200.

| | Boot p50 / p99, s | A third / two thirds of the first boot | Read p50 / p99, ms | Flush p50 / p99, ms | Disk busy | Idle cores | Written, GiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| bootcache | 60.1 / 63.5 | 10.3 / 24.0 | 0.15 / 0.97 | 23 / 126 | 83% | 4.8 | 13.6 |
| Limit: a local file per desktop, on that disk | 117.9 / 122.8 | 13.3 / 41.8 | 0.08 / 111 | 84 / 185 | 89% | 5.7 | 6.9 |

The limit is no lower bound here, because each of its flushes commits the file system's journal. No boot was late for a reason of its own: all waited for the disk.

| Quarter-size boots, all hits. Waits are means, × 4 | p99 boot, s | p99 I/O wait × 4 | Reads | Writes | Flushes |
|---|--:|--:|--:|--:|--:|
| Virtual disk | 7.5, 7.2, 6.9 | **8.8** | 0.8 | 2.7 | 1.9 |
| 1 ms, 2,000 MB/s | 10.2, 8.5, 8.0 | 14.0 | 0.8 | 3.3 | 5.2 |
| 1 ms, 450 MB/s | 12.0, 10.1, 9.8 | 20.4 | 0.8 | 3.2 | 10.9 |

The rest is mostly timer lag, 2.3 s, which the limit has too. The first runs of the last two rows lost CPU time to the hypervisor.

**What stands in the way on a disk with 1 ms flushes:** the journal writes every byte twice, so a host needs 350 MB/s. At 2,000 MB/s a round takes 2.4 ms: 0.4 ms to verify and encode its entries, 1.9 ms for
the write and the cache flush, and 0.2 ms to start writebacks. A flush waits for 1.7 rounds. Writing the bytes once needs three cache flushes per round instead of one.

## Limits found

| Load | Before | Now |
|---|---|---|
| 24 desktops write 256 MiB each, and flush every 16 MiB, at 450 MB/s. p99 of 10 boots that alone take 1.4 s | 10.3, 13.0, 13.3 s. Each of their flushes waited for the other desktops' dirty pages, up to 0.9 s | **2.3, 2.3, 2.3 s** |
| 100 desktops scan 6 GiB through a 1 GiB cache. p99 of 10 boots that alone take about 4 s | 14.5, 15.3, 14.2 s. Each miss queued behind 800 blocks of the scans | **6.0, 6.3, 6.3 s** |
| 150 boots of 80 MiB at once, without think time, at 2,000 MB/s | 4.4, 4.3, 3.8 s. The journal's one writer encoded while the disk was idle | 6.1, 3.3, 3.4 s; the first lost CPU time to the hypervisor |
| 75, 150, 300 and 600 such boots, *loaded* | 2.2, 4.4, 8.9 and 19.3 s: no collapse. The longest request took 2.8 s, and none failed | Not repeated |
| 640 MiB boots through a 400 MiB cache, reads only, *loaded* | p99 10.6 s, or 8.8 s for 60 boots at once, with 5 s of think time | Not repeated |
| Ten updates fill a 1 GiB data disk during 40 boots, *loaded* | | Only the updates got `ENOSPC`, and the boots took 1.3 s |
| Three images, with a working set of twice `--memory` | [The main loop saturates](#more-misses-than-the-main-loop-serves) | [It fetches 30% less](#fetching-less-while-the-cache-thrashes), and can still saturate |

After the updates, the next boots were as fast as before. After the scans, they took 5.3 s instead of 4.1 s, because they fetched evicted blocks again.

## Pacing the writeback

A commit submitted all of its file's dirty pages at once, and a guest that never flushed could have 1/16 of the free space dirty. `WritebackScheduler` now writes them in steps of 512 KiB, four at a time per host,
and short ranges first. An overlay commits in the background at 16 MiB of unflushed records. Its writes wait at 128 MiB, divided by the overlays that are being written, but at least 4 MiB.

**The cost:** a burst of over 128 MiB now runs at the disk's speed instead of the page cache's. Recorded boots are unchanged: 40 of them with 3 ms flushes took 17.9, 19.8 and 17.8 s, against 19.5, 19.0 and 17.9 s.

## Limiting bulk misses

The array's scheduler ranks a scan's reads last, but the scans filled the queues before it, which are all FIFO. The scan detector also needs 2 GiB from a desktop whose scan directly follows its boot.
A desktop now counts as reading in bulk after 32 MiB of mostly unpredicted blocks, if its version has had a boot. `BulkMissLimiter` admits 16 of a host's bulk misses at a time, and only while another desktop misses.
With 64, the boots took 9.1, 8.8 and 8.7 s. The scans pay: the node read 62,000 blocks instead of 100,000 meanwhile.

The first version let a miss wait 2 s, and hold its slot until it completed. [A review](review-0.5-features.md#third-review-pacing-bulk-misses-and-mapping) showed that both times were too long during faults, so each is now 1 s.
The figures above precede that change.

## More misses than the main loop serves

**This limit remains, at [a higher load](#fetching-less-while-the-cache-thrashes).** On 40 separate machines, a host read 14.6 GiB of distinct blocks through the default `--memory` of 7.85 GiB. The median boot took 94 s, with 1.8 cores idle,
and each host fetched four times what it needed. Its main loop handled 4,500 misses a second, and was always running or waiting for a core. With `--memory 18GiB`, the median took 37 s against the limit's 31 s.

Eight cores reproduce it with 40 quarter-size boots. They fetch 95,000 blocks, of which 42,000 are planned and 33,000 readahead, and wait 2 to 4 s each for misses:

```sh
bootcache-bench storm --scale full --workload dense --hosts 1 --desktops 40 --window 16s --boot-size 640MiB --image-size 4GiB \
  --think-time 5s --versions 1 --frontend vhost-user --agent-memory 1960MiB --node-memory 4GiB --node-disk 0 --no-read-back \
  --cache-state prepared --preload-timeout 8s --publish-lead-time 0 --array-reads-per-second 15000
```

A miss costs the main loop 110 to 150 µs, and no part dominates. Under scans, waking desktop threads is 18% of that, and `malloc` about 20%. Eight *loaded* runs of equal code had a p99 of 12.1 to 17.1 s, which hides small gains.

| Attempt | Result |
|---|---|
| A nice value of -10 for the main thread | Its wait for a core fell from 4.6 s to 1.7 and 1.9 s, but the p99 was 14.8 and 16.1 s. Not kept |
| `--no-readahead` | 12.1 s in one run, beside 12.1 to 13.1 s with it |

## Fetching less while the cache thrashes

The simulation reproduces the real host's fetches: 4,240 a second against 4,100, and 4.4 times its distinct blocks. It has no disk tier.

```sh
simulate_storm --scale full --workload dense --hosts 1 --desktops 150 --image-size 10GiB --versions 1 \
  --agent-memory 8038MiB --cache-state prepared --verbose
```

A log of every fetch, read and eviction in 100 quarter-size boots through 1,960 MiB showed what its 251,000 fetches were:

| Common blocks, read | Common blocks, unread | Application blocks, read | Other planned blocks, unread | Other readahead, unread |
|--:|--:|--:|--:|--:|
| 123,000 | 8,000 | 80,000 | 15,000 | 25,000 |

The first guess, prefetched blocks evicted before their read, was thus a small part. The common blocks take 94% of that cache, but probation held 13% of it, so every boot fetched some of them again.
And once they stay, nearly every application block is a miss: **about twice the distinct blocks is the least for a cache that keeps its most popular blocks.** Belady's policy needs 1.6 times, from an empty cache.

The cache now counts as **thrashing** while over 20% of its insertions are in the ghost table. Full size, seeds 1 to 3:

| Each change by itself | Fetches, thousands |
|---|--:|
| None | 1,014, 1,081, 993 |
| While thrashing, probation holds 3% instead of 10%, and at least 2,048 blocks | 842, 826, 818 |
| While thrashing, readahead goes only forward, by 8 blocks or an eighth of its stream | 943, 1,012, 923 |
| A planned block that was evicted unread is loaded again after three reads instead of one | 972, 1,039, 945 |
| **All three** | **740, 721, 715** |

With the simulated host limited to 4,500 fetches a second, the mean boot fell from 32.3 to 24.4 s, and the p99 from 55.8 to 32.8 s (seed 1). The fetches per boot did not rise as boots overlapped, before or after.
Memory gains far more: 10 GiB gives 327,000 fetches. With 6,800 MiB, less than the common blocks, they fall only from 2.7 to 2.3 million, and demand misses rise from 415,000 to 681,000, because windows are shorter.

Real processes ran the `bootcache-bench` command above with `--desktops 120 --window 48s --skip-writes`, alternately and *loaded*:

| | Fetches, thousands | Boot p50, s | Boot p99, s | Agent CPU, s |
|---|--:|--:|--:|--:|
| Before | 291, 291, 291, 293 | 7.6, 7.6, 7.6, 6.7 | 11.0, 9.9, 10.4, 8.4 | 109, 116, 115, 95 |
| After | 201, 199, 193, 193 | 6.6, 6.9, 14.9, 7.6 | 8.1, 8.0, 24.1, 13.4 | 82, 93, 120, 86 |

**These runs confirm the fetches, but not a shorter boot.** The third new run lost 1.8 cores to the hypervisor, so a starved host still queues. The short preload timeout left the node 2,500 to 23,000 misses, the most in the fourth new run.
Earlier runs of 60 boots with writes, beside builds, were as uneven: their p50 was 10.6 and 16.7 s before, and 16.6 and 38.3 s after, with 136,000 and 107,000 fetches against 101,000 and 88,000.

Storms that fit in memory do not reach these rules. Simulated cold `recorded` on `--network virtual` with 512 MiB per host has a mean boot of 19.2 and 19.5 s against 19.2 and 19.4 s, and a p99 of 33.1 and 42.0 s against 33.1 and 39.2 s.

These lost, in one quarter-size run each (`experiments/thrashing-variants.patch`):

| Attempt | Fetches |
|---|---|
| A block ages only for a new one that is reused four times as often, which keeps a stable part of a plan | 18% fewer, but 2% more at full size. With memory below the common blocks, 5 to 12% fewer |
| Cached blocks of a window stay until they are read | 13% fewer with the large probation queue, and no gain with the small one |
| Blocks leave probation as soon as they have been read | 9% fewer, but 22% more demand misses: the next boot's window had counted on them |
| Windows sized by the insertions per block of progress, instead of by the number of boots | 17% more |
| A probation queue of 1,024 blocks instead of 2,048 | 10% fewer, but that `recorded` storm took 4 to 6% longer |
| A count per planned block that each window raises and each read lowers | As many as with three reads. A test showed that a block which every boot reads could stay excluded |

Not tried: misses and disk hits on other threads, and applying the limit of 16 planned fetches only to the local disk. That limit is probably not why transfers had 1.07 blocks on the separate machines:
by calculation, a round there has about 13 missing blocks for 40 owners.

## What failed

Mean flush waits of a quarter-size boot, in s.

| Attempt | Result |
|---|---|
| The scheduler instead of the journal's early writeback | 3.6-3.7 against 2.6 at 450 MB/s. Early writeback spreads the bytes over all rounds, so it stays |
| Limiting uncommitted instead of unflushed records | With a 512 MiB journal, checkpoints blocked writes for 2.5 to 3.1 s per boot |
| Eight journal writers on every disk | No gain for `dense` beside early writeback, and recorded boots with 3 ms flushes took 21.0-22.6 s instead of 17.8-19.8. More writers start only with a backlog of 2 MiB |
| A journal of 512 MiB | 2.3-2.4 against 2.6. That does not justify formatting it during a storm |
| Journal entries up to 512 KiB on the virtual disk | 0.28-0.35 against 0.46-0.68, but twice the bytes. Not kept |

## CPU time of a cold storm

One profile of eight hosts with 40 cold recorded boots on eight cores, *loaded*, as shares of all processes' samples:

| Preallocation | Later first touches of cache memory | TLS and SHA-256 | LZ4 | Disk threads: the nodes' tier and all flushes |
|--:|--:|--:|--:|--:|
| 21% | 3% | 17% | 7% | 4% |

Preallocation precedes a real storm. Deferring the disk tier's writes, or preallocating more, could each save at most 4%, so neither was built.
A write remains [one `pwritev`](write-path.md#a-write), which was 23% of the desktop threads' time in `dense`.
