# The one-machine storm

## Problem

The targets are a cold p99 of 14 s, and 0.6 x the daemon CPU of 0.1.2. The first is barely met, and the second is missed. Every run is listed here, from
32-core virtual machines that ran nothing else. The commands are in [performance.md](../docs/performance.md). Steal is in cores.
*Draft* is `40e3b2b` before `dbaf588`'s rule was reverted, by which a leader's far readahead may use a busy array.

## The storm

| Build | Boot p50 / p99 (s) | CPU s/GiB | Steal |
|---|--:|--:|--:|
| `b4f5e58` | 12.55 / 15.75 (control 11.66 / 12.49) | 5.4 | 1.1 |
| Draft | 11.85 / 14.50, 11.96 / 14.73 | 4.1, 4.3 | 0.1 |
| `a2ff6a8` | 12.17 / 16.07 | 4.2 | 1.7 |
| 0.1.2 | 11.97 / 19.69, 12.03 / 19.70 | 3.3, 3.4 | 0.2, 0.1 |
| Tiered peer | 13.64 / 21.26, 14.13 / 22.11 | 3.3, 3.5 | 0.0, 0.1 |

The peer's p99 was 25.3 s with 3,200 reads/s, 23.8 s in `campus` and 35.5 s in `herd`. The first row's CPU time misled us: it
was the first storm on a new machine, whose memory the hypervisor had not backed. From the third series on, the memory was touched first.

Under heavy steal, `a2ff6a8` had a p99 of 23.3 s with 3,200 reads/s (steal 6.3) and of 49.1 s in `campus` (steal 18.5). The last series
ran on another machine, with steal of at most 0.2. The two releases alternated; the merging of other results overlapped some runs for a few seconds.

| Build | The storm's p99 (s) | CPU s/GiB | 3,200 reads/s | `campus` | `long-tail` |
|---|--:|--:|--:|--:|--:|
| `40e3b2b` | 14.45, 13.73, 13.79 | 5.3, 4.7, 5.2 | 19.0 | 19.6 | 19.8 |
| 0.1.2 | 19.29, 18.08, 20.06 | 4.7, 4.1, 5.0 | | 23.1 | |
| Tiered peer | 20.84, 21.19, 20.70 | | | | |

## Each mechanism by itself

The storm's first 10 s (`--desktops 54 --window 10s`), with constants read from the environment. These are single runs,
and the unchanged build varied by more than most differences. Cells are the slowest boot in s, then CPU s/GiB.

| Change | `b4f5e58` | `dbaf588` | Array reads / floor |
|---|--:|--:|--:|
| None | 17.97, 10.2; 16.71, 8.1; 16.07, 7.7 | 16.29, 7.5 (steal 1.3) | 2.6 |
| No hints to the nodes | 16.73, 7.4 | 15.60, 6.5 | 1.9 |
| `node --no-compress` | 15.93, 7.6 | | 2.6 |
| No following of the client's core | 15.78, 7.6 | 15.51, 6.9 | 2.6 |
| No preallocation (memory already backed) | | 15.67, 7.3 | 2.6 |
| Readahead 12 forward and 2 backward, not 24 and 8 | 17.44, 7.2 | | 2.4 |
| Readahead 48 and 16 | | 15.80, 8.2 | 2.7 |
| Prefetch window 8, not 24 | | 15.79, 7.8 | 2.6 |
| Prefetch window 64 | | 16.24, 7.0 | 2.6 |
| 0.1.2 | 21.28, 6.6 | | |

Only the readahead depth shows a gain here. Hints reduce the wait for the array (0.10 s per desktop instead of 0.17 to 0.19 s),
but not clearly the slowest boot. Following gains nothing, perhaps because it must find one thread among all the replay's.

`perf` found no hot spot. Of 231 s of samples (0.1.2: 184 s), LZ4 took 23 s, and spin locks and context switches 46 s (38 s).
Agents hold 1.55 x the memory, and nodes read 2.3 x the blocks, so the CPU time is the price of speculation.

## Saturated arrays

| Build | `long-tail` p50 / p99 (s) | Longest read | `eviction` p50 / p99 (s) | Without the disk tier | Common blocks twice |
|---|--:|--:|--:|--:|--:|
| 0.1.2 | 13.6 / 21.0 | 45 ms | 16.9 / 33.3 | 25.1 / 41.4 | 27% |
| `b4f5e58` | 13.9 / 21.7 | 63 ms | | | |
| `dbaf588` | 16.6 / 23.6 | 2.0 s | 19.1 / 30.0 | 32.8 / 38.3 | 38% |
| Draft | 14.2 / 20.6 | 513 ms | | | |
| `a2ff6a8`, steal 5 to 10 | 16.0 / 25.1 | 59 ms | | 26.8 / 43.1 | 33% |

With `dbaf588`, readahead saturated the array, and boot admission then delayed demand reads by 2.1 s per desktop. It was reverted.
At `b4f5e58`, `hot` had a p99 of 17.0 s and `kill-node` 20.0 s; `eviction --desktops 100 --window 40s --node-disk 0` had 31.0 s and
read 12% of the common blocks twice. On an overloaded machine (`eviction --hosts 6 --desktops 60 --window 60s`), its p99 was
59.6 s against 0.1.2's 44.6 s; without the disk tier 57.3 against 36.5 s, with 11% against 25% read twice.
