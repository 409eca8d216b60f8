# Predictors and one prefetch scheduler

## Problem

In a cold storm of 0.1.2, the first boots waited for thousands of dependent misses while the array was 10 to 17% busy.
Credits, bonuses, co-leaders and cache-only readahead all existed to keep array reads within 1.1 × the floor. That limit
protected nobody: what matters is that no block is read twice, and that the array's other users are not delayed.

## Prototypes

Throwaway patches on 0.1.2 came first: `recorded`, 4 hosts and 24 desktops on a busy 32-core machine, where warm boots took 13.0 s.

| Variant | Slowest boot: median (range; runs) | Reads / floor |
|---|---|--:|
| 0.1.2 | 22.0 s (18.6–24.9; 7) | 1.13 |
| Unlimited readahead bonus | 19.6 (16.9–20.0; 3) | 2.0 |
| Arenas faulted in at startup | 19.9 (2) | 1.13 |
| Owners read 8 MiB around each unpredicted read | 17.9 (16.1–19.3; 3) | 3.3 |
| That, a fixed depth of 16 and one window per host | 16.3 (16.1–18.0; 5) | 3.3 |
| The same with the arenas | 15.8 (14.9–16.0; 3) | 3.3 |
| Depth 32 for the leader and 12 for followers, without / with the arenas | 20.4 (17.1–24.9; 5) / 16.5 (15.5–18.0; 4) | 3.3 |

In simulation, a depth of 128 lost on a slow network (40.9 s), and so did an unpaced depth of 16 on a fast one (17.4 s against
14.1). Prefetching the whole image gained at most 0.4 s over reading around. File extents and ELF dependencies were no better hints
than a depth of 32.

## How far to look

Blocking reads and fetches per block read, if every read at once brought the blocks around it. Computed from the traces:

| Forward / backward blocks | `xfce/boot-2` | `gnome/boot-2` |
|---|--:|--:|
| None | 5,492, 1.00 | 7,604, 1.00 |
| 4 / 0 | 1,717, 1.30 | 2,186, 1.27 |
| 8 / 2 | 1,054, 1.59 | 1,309, 1.51 |
| 16 / 8 | 616, 2.02 | 738, 1.86 |
| 32 / 8 | 437, 2.34 | 526, 2.12 |
| 128 / 128 | 132, 3.71 | 155, 3.33 |

Hosts therefore read 24 / 8, and hint about 96 / 64 to the [owners](speculation.md), where waste costs no host link.

## Design

**The scheduler pulls.** The prototype pushed candidates into four queues and expired them after a second. Here a free slot asks
each predictor for its lowest rank. There is no queue to bound or cancel, and a closed desktop's candidates vanish with it.

**A slot expires after 100 ms.** Such a fetch waits for the array or a failing node, and would otherwise stop the prefetch of every
other image on the host.

**Each leader has its own sequence,** and a boot follows it with cursors that open only as reads confirm them. A boot still needs a novelty of
1,024 blocks to lead; 192 was tried, and [lost](#campus-and-herds-undid-the-first-tuning).

**Locality replaces credits.** Readahead stops when under 45% of recent reads fall near an earlier one.

The directory has about 1,550 lines, against 1,338 before. It did not shrink: it lost the learned profiles, but gained the
hints and `BootState`.

## Separate machines

Two-core virtual machines, cold `recorded`, the first 18 to 20 s of the storm at the full site's arrival rate. "Tail" is the boot
whose rank is that of the whole storm's p99: the 20th slowest of 150 on 50 hosts, and the 60th of 500 on 150. **Each row is one run**, and
equal settings differed by 1 to 2 s, so only the large steps are results.

| 16 hosts, 48 desktops, no compression | Slowest boot | First-boot time |
|---|--:|--:|
| Window of 12 / 24 / 48 | 40.5 / 41.8 / 40.1 s | 30.6 / 33.5 / 31.1 s |

The window did not matter, because the hosts were 80% busy: the network tunnel took 28% of both cores and the daemons' connection
threads 25%. Compression and more nodes helped; a window that adapts to latency was therefore not built, and it is fixed at 24.

| 50 hosts, with compression | Tail | Slowest | First-boot time |
|---|--:|--:|--:|
| Novelty 1,024, polls every 50 to 200 ms | 25.4 s | 32.2 s | 22.6 s |
| Polls every 300 ms (two runs) | 25.5, 25.2 | 31.9, 32.5 | 20.6, 21.0 |
| That, and trailing boots read only 3 blocks ahead (three runs, one with a window of 48) | 27.1, 27.0, 27.9 | 36.0, 36.0, 34.1 | 23.2, 22.7, 23.7 |
| Trailing, with polls every 50 ms | 24.3 | 31.8 | 20.7 |
| Trailing, with depth 48 / 12 and a window of 48 | 26.2 | 34.9 | 22.1 |
| Novelty 192, polls every 50 ms | 24.6 | 31.4 | 21.4 |
| The same with `--threads 1` | 25.6 | 38.3 | 23.0 |

**Trailing was the wrong guess.** Boots that have caught up with the leader repeat its wasted readahead on their own links, so
restricting them saved 10% of the bytes. It also tied every fast host to a leader that might sit on a slow one. (The first of those
three runs started slightly late.) The patch is `experiments/trailing-boots.patch`.

| 150 hosts, novelty 192 | Tail | Slowest | First-boot time |
|---|--:|--:|--:|
| 0.1.2 | 37.3 s | 50.2 s | 31.3 s |
| This design, polls every 300 ms | 28.8 | 43.8 | 24.5 |
| Polls every 1.2 s | 29.3 | 48.9 | 24.7 |
| At most 8 profile fetches in flight | 28.4 | 47.9 | 23.9 |
| **With the [relay](slow-nodes.md) for slow nodes** | 25.1 | 33.6 | 21.3 |
| That, with nodes at nice -10 | 23.8 | 38.0 | 20.2 |
| The relay with depth 44 / 12, a window of 40 and a quicker detector | 27.0 | 37.2 | 22.9 |

Three settings gave nearly the same completion time for every boot, which pointed away from prefetch: three hosts lost 55 to 77% of a core, and
their nodes set the pace. The random polling interval showed no gain of its own. It stays because it bounds the log's owner at 500
calls per second and version. A negative nice value for nodes is a lead from one run, and is not a default.

Several runs were discarded. An agent that outlived the restart between two runs gave its profile to the new nodes, which made the next storm
partly profiled. Those runs had tails of 20.2 to 23.2 s, which suggests how little a perfect predictor would leave to gain on these machines.

## What remains

A boot at the front makes about 100 blocking misses every 2 s. A prefetch under load takes 4.7 ms at the 10th percentile, 10 ms at the
median and 28 ms at the 90th, against 4 ms between idle hosts. About a third of a leader's wait is in misses of over 30 ms. The
followers' own fetches create that load: readahead is only a fifth of all fetches.

## Campus and herds undid the first tuning

All of the above used `recorded`, which has no private reads. The first whole `campus` storm with those settings had a p99 of **61.6 s**, and
the herd 73.6 s. Each host fetched about 126,000 blocks. The design had removed 0.1.2's credits and co-leaders, and with them three protections:

- Every private file got 32 blocks of readahead and a batch of hints.
- At a threshold of 192, a large private file made its desktop a leader.
- The waste slowed the boot at the front, so more boots caught up with it, lost their profile and read deep too.

| 150 hosts, one run each; changes accumulate | `campus`, first 20 s: tail | 2,000-desktop herd, 15 nodes killed: 60th slowest |
|---|--:|--:|
| 0.1.2 | 46.0 s | |
| The settings tuned on `recorded` | About 61 (whole storm) | 71.8 s |
| Novelty 1,024; depth and hints grow with the run of unlisted blocks; one deep reader per host and version | | 42.0 |
| No deep readahead while the host's node hits take 1.25 × their best average plus 2 ms | 38.8 | |
| Readahead in private files only in idle array time (one machine was down) | 40.6 | |

The steps were not measured separately. In simulation (30 hosts, 60 MiB/s), the congestion rule alone gave 35.3 s against 36.4 s, and the hints 35.3
against 37.2 s. The last row is for a saturated array: simulated `long-tail` went from 26.0 to 24.1 s, against 0.1.2's 22.3 s.

**A leader's whole readahead on a busy array** gained 0.9 s in the simulated full site and 2.3 s on the slow simulated network, and was briefly the
default. On real processes it gained nothing in the one-machine storm, and took `long-tail` from 13.9 / 21.7 s (p50 / p99) to 16.6 / 23.6 s: the array
saturated, and boot admission then delayed demand reads by up to 2 s. It was reverted. Nodes also declined 64% of the simulated boots' readahead requests, so
a host sends one in eight while most are declined.
