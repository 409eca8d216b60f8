# The memory limit

## Problem

A daemon promises an RSS within `--memory` + 5% + 64 MiB, but 0.2.0 charged only blocks, and a node's unsent replies. An independent
review exceeded the limit with 400 desktops and with many profiles. The default of `--memory` and `--preallocate` ignored the
machine's memory, and nothing read a cgroup's limit.

## Options

| Option | Result |
|---|---|
| Charge each consumer to the cache | It is exact only for the consumers that somebody has listed; 0.2.0 documented five that were not. Stacks and malloc's fragmentation cannot be charged |
| A larger margin | Every consumer grows with its input, so any constant fails somewhere |
| Measure the process, and shrink the cache by the excess (chosen) | It covers every consumer, but reacts after an allocation, so it needs headroom |

## Design

`src/cache/memory_governor.cc` reads `/proc/self/statm` when growth at 2 GiB/s would have used up the headroom: every 12 ms at the
limit. The interval rises to 250 ms while the size is constant, or 2,000 small idle daemons on one machine would wake about 100,000
times a second (calculated). The same loop keeps a reserve available on the machine and in each cgroup.

- **Headroom:** 24 MiB, or 12 MiB plus one block per desktop connection if that is more, since each connection may take one at once.
  The first try added 24 MiB to those blocks. With 400 connections it left 12 MiB of a 64 MiB cache, at a peak 30 MiB under the limit.
- **Returning memory:** evicted blocks only free arena slots, so the arena releases them with `MADV_DONTNEED`. That splits a huge
  page for good, but only under pressure. `malloc_trim` returns what a burst has freed, so that the cache grows again.

## Results

Peak RSS of an agent in `test_memory_limit.py`, in MiB, one run each:

| Case | Limit | 0.2.0 | Now |
|---|--:|--:|--:|
| `--memory 64MiB`, 400 paused clients | 131 | 147 | 103 |
| `--memory 64MiB`, 520 images with profiles | 131 | 137 | 112 |
| `--memory 256MiB --preallocate`, no available memory (a mock of `/proc/meminfo`) | | 279 | 31 |

The cgroup cases use mock files; none ran under a real `MemoryMax`.
