# The dense site

## The question for 40 machines

Does a p99 I/O wait of 10 s hold at each site of `dense`: 6,000 boots of 2.5 GiB on 40 hosts, ten of them behind a link of 1 Gbit/s, shortly after a patch?
[One host](overload.md) shows the cost of hits and writes. It cannot show how 40 hosts learn a patched version's plan together, or what crosses the link meanwhile, and 40 such hosts need 320 cores.

## Result

**The target is missed, by the limit too.** With enough memory, the p99 I/O wait is 48 s at the main site and 27 s at the satellite, and a local file's is 28 and 27 s.
With the default `--memory` of these 32 GiB machines, which is half of a host's working set, the storm collapses.

## Method

Commit `2c475df` without [the paced writeback and the limit on bulk misses](overload.md), on 40 machines with 8 vCPUs and 32 GiB, over vhost-user. Agents had `--disk 9GiB`, and nodes `--memory 3GiB --disk 3GiB`. Flushes were not slowed, and took longer than the definition's 1 ms.
**Each row is one run.** No byte was wrong, and no block was read twice. To save machine time, the patch was published 2 to 3.5 minutes before the storm instead of ten, and writes were not read back.
`image warm --check` passed before the second storm, and failed before the first.

Hosts whose replay had not written its results at the step's end are missing, which favors each row. In the limit, that is half of them.

## How long it took

| Boot time, s; think time is 20 | Hosts | Mean | p50 | p90 | p99 | I/O wait p99: main, satellite | CPU s per boot | Longest request |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Default memory (7.85 GiB), all 240 s | 33 | 108.7 | 94.5 | 195.4 | Over 284 | 267, 222 | 12.0 | 4.7 |
| **`--memory 18GiB`, first 100 s** | 39 | 39.0 | 37.0 | 51.9 | 67.5 | **48.4, 26.5** | 8.9 | 0.7 |
| Limit, first 60 s | 19 | 33.3 | 31.3 | 43.6 | 47.4 | 27.6, 26.5 | 5.0 | 0.6 |

| Phase: half of the hosts / 90% / the last, s | Default memory | 18 GiB |
|---|--:|--:|
| Open the disk | 0.02 / 0.04 / 0.05 | 0.02 / 0.03 / 0.09 |
| A third of the first boot's requests | 11.8 / 12.8 / 16.2 | 10.9 / 14.3 / 17.6 |
| Two thirds | 27.6 / 32.2 / 38.3 | 23.4 / 32.3 / 40.1 |
| All | 58.6 / 125.3 / 329.6 | 37.7 / 46.1 / 62.2 |
| One read, p50 / p99, ms | 0.30 / 88.1 | 0.21 / 3.3 |
| One write | 0.52 / 7.1 | 0.31 / 3.2 |
| One flush | 3.2 / 17.3 | 2.6 / 22.0 |

| Percent of one core, of 800 | Agent | Node | Replay | Other | Steal | Idle | Disk busy, % | Received, MB/s | Disk written |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Default memory | 306 | 32 | 112 | 129 | 12 | 202 | 50 | 94.8 | 146 |
| 18 GiB | 234 | 16 | 119 | 46 | 22 | 363 | 46 | 25.1 | 146 |
| Limit | 0 | 0 | 168 | 0 | 8 | 632 | 81 | 0 | 104 |

| Mean waits, s | Reads under 2 ms | Reads over 2 ms | Writes | Flushes | Timer lag |
|---|--:|--:|--:|--:|--:|
| Default memory | 2.3 | 64.4 | 10.6 | 4.1 | 7.5 |
| 18 GiB | 2.0 | 2.3 | 5.8 | 3.9 | 5.1 |
| Its slowest 1% | 3.0 | 18.1 | 13.3 | 6.5 | 9.7 |
| Limit | 1.5 | 3.5 | 3.0 | 3.5 | 2.0 |

With 18 GiB, the slowest 1% all ran on one host of the main site, which had 43 boots in progress against a mean of 22. Neither the link nor the patch set the tail, and no image block came from the array.

## The collapse

A host reads 14.6 GiB of distinct blocks: three boot sets of 2.6 GiB, and 256 MiB per boot from the application regions. Through 7.85 GiB it evicted 4,100 blocks a second, and fetched four times what it needed.
The agent's main loop ran 66% of the time and waited for a core for the rest, so misses took 8 to 15 ms at first and up to 88 ms at p99. Slower boots overlapped, up to 90 on a host. Their overlays then filled
the 24 GiB disks, and 905,651 requests failed with `ENOSPC`. [One host reproduces it](overload.md#more-misses-than-the-main-loop-serves). It has since been [reduced](overload.md#fetching-less-while-the-cache-thrashes).

## With fewer fetches while the cache thrashes

One more run with the default memory, at `2789ac0` with [that change](overload.md#fetching-less-while-the-cache-thrashes), on other machines. It had only the first 100 s of power-ons, and the three
`image warm --check` calls failed, as in the first default run. **It is shorter, and still overloaded.** No request failed, and no byte was wrong.

| | Boot p50 by power-on time, in steps of 20 s | p50 | p99 | I/O wait p99: main, satellite | Reads over 2 ms, s |
|---|--:|--:|--:|--:|--:|
| Before, with power-ons for 240 s | 66, 75, 87, 100, 103 | 94.5 | Over 284 | 267, 222 | 64.4 |
| After, with power-ons for 100 s | 59, 68, 69, 65, 57 | 62.7 | Over 148 | Over 123, over 136 | 27.4 |

Only the first two steps are comparable, because later boots of the second run met no new ones. So this run does not show that a whole storm stays clear of `ENOSPC`. 195 of its 2,487 boots had not ended 70 s after the last power-on.

- **The tail is often one image of a host.** On host 24, the early boots of one image took 134 to 154 s, and those of another 66 to 84 s. Probably an image that has lost its blocks boots slowly, reuses them later, and so loses them again.
- **The slowest host fetched only 2,100 blocks a second,** half of the earlier limit, and had two idle cores. Its main loop also handles the read reports of 52 boots, which is the likely cause, but no profile was taken.

## What stands in the way

- **These disks.** A local file waits 6.4 s per boot for its writes and flushes alone, and its median I/O wait is 11.3 s.
- **The cost of a write and of a wake-up.** bootcache adds 2.8 s for 34,000 writes, which are still one `pwritev` each, and 3.1 s of timer lag, although three cores are idle.
- **One thread for all misses,** once the working set exceeds the memory.
