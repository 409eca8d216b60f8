# What a write, a flush and a discard cost

## Problem

[At full size](full-size-0.5.md), a write took 70 to 94 µs against the limit's 16, and a host wrote 9.5 MB/s against 7.3. With busy cores, flushes on a fast disk were
[slower than 0.4.0's](one-machine-0.5.md), and the [slow-flush case](group-commit.md) missed its 20 s by 0.2 s.

All figures here are from two or three cores of a shared machine at a load average of 20 to 60. Its disk is virtual, with ext4 without a journal, on Linux 7.3.
**Repeated runs differ by up to 30%,** so the counts are firmer than the times. *Before* is `a1b5316`. Lists are alternated runs.

## A write

A hit took 52 to 57 µs at full size, so most of a write's time is the front end's two wake-ups. In a profile of ten boots' writes (11 KiB on average), `pwritev` took 20 µs each:

| Page allocation | Block reservation and buffer heads | Timestamps | The copy, and the rest | Checksum, outside the call |
|--:|--:|--:|--:|--:|
| 8.5 µs | 5 µs | 1.6 µs | 5 µs | 1.6 µs |

`experiments/write_primitives` times the alternatives with 4 KiB records, each after a sleep. Two runs; the CPU time includes 1.4 µs for the clocks.

| Design | p50, µs | p99 | Mean CPU | Why not |
|---|--:|--:|--:|---|
| **`pwrite` that appends** | 9.9, 11.1 | 31, 35 | 12.0, 13.9 | |
| After `fallocate` | 9.6, 11.4 | 29, 40 | 11.9, 15.3 | No gain |
| Over pages that were filled with zeroes | 4.6, 5.3 | 23, 16 | 7.3, 7.5 | Filling them is an append too, and they reach the disk |
| A mapping of the overlay | 10.9, 9.7 | 26, 41 | 14.4, 14.2 | The fault costs what the call does |
| The same, populated for 16 writes | 0.6, 0.6 | 128, 127 | 10.9, 11.2 | It only batches the cost. A store can still block or raise `SIGBUS` |
| A buffer on tmpfs, written every 16 writes | 0.6, 0.6 | 109, 102 | 8.7, 7.3 | A kill and an emptied run directory lose acknowledged writes on a healthy disk |

**What stands in the way of a plain copy:** a page that survives the agent must be allocated, and no design saves more than 7 µs of CPU time. For a boot's 2,500 writes,
the buffer would gain about 25 ms of waiting. That is not worth a weaker guarantee, so a write remains one `pwritev` on the desktop's thread, and the work around it went:

| Change | Effect by itself |
|---|---|
| The writer task stays suspended between writes, and needs no future | 22 allocations become 15. The overlay and the device have 2 of them, and NBD most of the rest. Writes that arrive together share one call |
| An inline call runs right after its handler | 2 `epoll_wait` calls become 1, also for a read of written data |

The mean write of ten boots without most reads, over vhost-user, took 95, 97 and 126 µs before, 90, 113 and 87 µs with the first change, and 89, 78 and 79 µs with both.
A hit in the last three runs took 74, 62 and 64 µs.

One NBD client without pauses, on the agent's core, shows **no change beyond the noise** but for flushes. The agent's CPU µs per request:

| | Hit | 4 KiB write | 100-byte unaligned write | Read of a written page | Write and flush |
|---|--:|--:|--:|--:|--:|
| 0.4.0 | 7.0–7.9 | 14.8–15.7 | 9.6–11.3 | 8.8–11.3 | 176–195 |
| Before | 7.4–7.7 | 15.4–16.4 | 10.3–11.5 | 10.8–11.4 | 144–167 |
| Now | 6.9–7.7 | 14.8–17.6 | 10.1–10.5 | 10.3–11.2 | 111–142 |

Such a read still has 23 allocations, but costs only 4 µs more than a hit, so it was left alone.

## A flush on a fast disk

| Change | Effect by itself |
|---|---|
| `statx` without timestamps, instead of `stat` | After a `stat`, the next write always dirties the inode. Consecutive synchronous writes sleep twice instead of three times, and take 142 and 169 µs instead of 202 and 232. No gain after a pause of 5 ms |
| The journal's writer completes the flush on the idle desktop loop | 3,130 context switches per boot instead of 3,430 |
| Several writers (4 when measured, now 8) | With 30 boots on two cores, a mean flush of 2.0 and 2.2 ms instead of 2.7 and 14.6 |
| No early writeback of the overlays | There, 2.3 and 2.6 ms |
| Entries up to 128 KiB instead of 512 | 23.0 MiB written per boot instead of 26.5, for 18.5 MiB of guest writes. The time is the same |
| A time slice of 100 µs for the writer | 1.9 and 2.3 ms instead of 2.2 and 2.5, with 20 boots. Within the noise, so not kept |

The single writer had been the queue: it shares the cores with every desktop's thread, and each of its four wake-ups waits for one.

| 20 boots at once on two cores | 0.4.0 | Before | Now |
|---|--:|--:|--:|
| Flush p50, ms | 0.97, 0.97, 1.34 | 1.34, 0.93, 1.38 | 0.66, 0.97, 0.77 |
| Mean flush, ms | 1.23, 1.19, 1.83 | 2.17, 1.36, 1.89 | 0.97, 2.96, 1.38 |
| Mean write, µs | 351, 303, 400 | 329, 202, 260 | 175, 234, 267 |
| MiB per boot, as `write_bytes` of `/proc/PID/io` | 54.4 | 26.5 | 23.0 |

**A wrong guess:** that 128 KiB suits every disk below 1 ms. With device flushes of 0.5 ms, it doubled ext4's journal commits, and 40 boots waited 60 and 69 s for flushes instead of 52 and 49.
The limit is now 512 bytes per microsecond of the shortest write: 57 s in one run, and 62 s before in the same series. With 768 bytes, eight writers gave 58 and 61 s, and one 55 and 62 s.

## A flush on a slow disk

These runs are the slow-flush case with a twentieth of its reads, because three cores cannot run all of it. The slowest boot waits 6.9 to 8.0 s for its 742 flushes, before and after the changes above.
The whole case took 24.2 s before and 24.3 s after (with entries up to 2 MiB) on those cores; it has not been repeated on an idle machine.

| Tried | That wait, s | Result |
|---|--:|---|
| A journal of 512 MiB, formatted in advance | 7.4 | Checkpoints are rare anyway, because the commits of long flushes release the segments |
| Entries up to 2 MiB instead of 1.5 | 8.6, 8.6 | 6% more bytes; 8.0 s beside it |
| Entries up to 4 MiB | 7.7 | 30% fewer commits of ext4's journal, but 16% more bytes |
| No early writeback | 9.4 | It stays on for slow disks |
| Writing the queued entries during the wait for more (`experiments/write-before-sync.patch`) | 7.4, 8.4 | The device's idle time fell by less than a tenth |

**What stands in the way:** a log of the device's requests divides the storm's peak into 37% for the journal's cache flushes, 7% for other flushes, 34% for bytes, and 22% idle, which includes up to 1 ms per round of waiting for more requests.
A round takes 8 ms, and a flush waits for 1.2 rounds. Writing a flush's bytes only once needs three cache flushes instead of one, which is why the entry limit hardly changes the time.

## `write-heavy`

Twelve warm boots of 200 MiB at once on two cores, with 3 s of think time, over vhost-user. Flushes are faster than the limit's, and reads of written data take 16 ms per boot. The gap is the front end's.

| | Limit | 0.4.0 | Now |
|---|--:|--:|--:|
| Mean boot, s | 4.00, 4.17, 3.95 | 4.91, 5.42, 5.30 | 4.86, 4.57, 4.50 |
| Write p50, µs | 15, 18, 15 | 104, 125, 100 | 70, 58, 60 |
| Flush p50, ms | 0.89, 1.2, 1.0 | 1.0, 1.3, 1.3 | 0.72, 0.61, 0.72 |

## Discarding an overlay

This was the worst gap. `unlink` frees a file's pages and blocks before it returns, and the first write after a power-on waits for the same call as a reset.
An overlay with journal entries was also committed first. Now a descriptor keeps the file until a pool thread closes it, and a reset releases the entries without a commit.

| 1.5 GiB, command's time in ms | 0.4.0 | Before | Now |
|---|--:|--:|--:|
| Reset, flushed | 354, 376, 437 | 326, 373, 448 | 20, 31, 30 |
| Reset, unflushed | 223, 167, 252 | 991, 965, 949 | 21, 36, 19 |
| Delete, flushed | 387, 274, 414 | 361, 585, 358 | 17, 62, 43 |
| Delete, unflushed | 190, 177, 209 | 1,026, 1,181, 1,024 | 518, 551, 738 |

A delete still commits within a minute of a flush, because it can fail, and the desktop must then keep its flushed writes.
