# The first boots of a cold storm

## Problem

Without a stored profile, every boot of a cold storm's first ten seconds ends with its version's plan writer, so the writer sets the p99. One series had also suggested that the
load plan made those boots slower than in release 0.4.0 ([full size](full-size-0.5.md)).

**The result is small.** There was no regression. The changes below gain about 0.5 s in `recorded`, which is within the noise, and 2 s in `campus` and 5 s in a herd, each in one run.

## The questions for separate machines

One machine has no round trip and no steal time. Each question was written down before its machines were started.

| Machines | Question | Why that many |
|---|---|---|
| Set 1: 150 hosts | Is there a regression? What does a writer wait for? | The number of owners, the share of starved ones and each node's share of the array depend on it |
| Set 2: three sites of 40 | Which width, queueing target, hints and compression are fastest? | A writer's costs are per host |
| Set 3: 150 hosts | What do wide readahead, the choice of candidates and followers without readahead gain? | On 40 hosts, most were writers at some time, and the herd's rules start at 100 |
| Set 4: 150 hosts | How many candidates are best? Should they prepare, or use a busy array? Then [the full-size table](full-size-paced.md) | Likewise |

The method is that of [full size](full-size-0.5.md#method), with only the storm's first 8 to 20 s, and variants that differed by a temporary switch. Runs were alternated.
*Early* is the p50 of the boots of the first 5 s. A p99 here is that of a few hundred early boots, and not the whole storm's.

## There was no regression

| Set 1, `recorded`, first 20 s | Early, s | p99, s | CPU s per boot |
|---|--:|--:|--:|
| Release 0.4.0 | 26.0, 22.4, 23.3 | 33.4, 28.3, 30.2 | 7.5 to 8.1 |
| `a2222bd`, the earlier series' build | 22.3, 21.7, 22.0 | 28.7, 27.8, 29.3 | 6.5 to 6.7 |
| `8c880d1`, the suspect | 22.2, 21.2, 21.2 | 28.7, 26.8, 27.5 | 6.3 to 6.5 |
| That, with deep readahead on every follower | 26.8 | 34.0 | 8.0 |
| That, with every reply compressed and all readahead allowed on a busy array | 22.7 | 29.3 | 6.5 |

The suspected cause, shallow readahead on followers, is a gain of 5 s. The slow series had slow machines.

## What a writer waits for

Every fetch and wait of one run was traced. An image's writers waited about 1,000 times, for 11 ms each.

- **My guess was the slowest owner.** Consecutive blocks have different owners, so a miss might wait for the worst of a dozen nodes. But the slowest tenth of the nodes caused only 23 to 29% of the wait.
- **Nor is it the array.** Demand reads queued for 0.1 ms, and two thirds of the wait was for blocks in a node's memory.
- **It is the writer's own readahead.** The replies to one miss and its 32 neighbors arrive together, and the demanded one is anywhere among them:

| Fetches started with a demand fetch, itself included | 1 | 4 to 7 | 8 to 15 | 16 to 31 | 32 to 63 |
|---|--:|--:|--:|--:|--:|
| Its p50 from a node's memory, ms | 2.9 | 3.5 | 4.2 | 6.7 | 8.7 |

Between misses, the link is idle.

## Paced readahead

[`first_boot/model.py`](../experiments/first_boot/model.py) replays four recorded boots alone, with those latencies and no CPU cost. Windows are blocks forward/backward.

| Mean wait, s | 0.3 ms per block on the link | 1.4 ms (200 Mbit/s) | Fetched / needed at 0.3 ms |
|---|--:|--:|--:|
| 24/8 at once, as before | 7.6 | 25.7 | 2.3 |
| 48/16 at once | 7.3 | 31.6 | 2.9 |
| **24/8, paced to 4 ms of queueing** | 6.9 | 17.7 | 2.3 |
| 128/32, 12 in flight | 7.1 | 19.6 | 2.9 |
| 128/32, 24 in flight | 5.3 | 24.5 | 3.3 |
| **128/32, paced to 4 ms** | 5.1 | 17.6 | 3.4 |
| That, without hints | 5.8 | 21.7 | 3.3 |
| 256/32, paced to 4 ms | 5.0 | 17.5 | 3.7 |

Scoring neighbors by distance, age, read size and density changed the wait by under 0.2 s, so the latest read's simply go first. Releasing a slot after 3 ms, for fetches that wait for the array, overloaded the link and lost the whole gain.

**Set 2 decided nothing.** Steal time was 0.16 to 0.35 cores and changed by the minute, which moved one variant's early boots between 18 and 26 s. Means of three runs: 23.8 s before; 25.5 s paced;
22.6 s paced and wide; and 22.4 to 23.5 s for that with a target of 2 or 8 ms, without hints, with every reply compressed or with larger windows on application branches. Followers that waited for the writer had 23.8 s.

## Who leads

A wide writer is hard to overtake, so the candidates are no longer random: the plan's owner ranks the followers by their time per block without misses.

| Set 3, first 12 s | Early, s | p99, s | `campus` p50 / p99, s | Herd p50, s |
|---|--:|--:|--:|--:|
| Before (`2234e73`) | 20.0, 17.9, 19.8 | 28.3, 26.1, 28.2 | 25.1 / 36.5 | 40.5 |
| **Wide, two candidates** | 17.7, 19.0, 19.4 | 25.1, 27.1, 27.0 | | |
| That, and no readahead for other followers | 18.3, 18.6, 20.1 | 27.5, 26.5, 28.6 | 23.1 / 31.0 | 39.9 |
| That, with one candidate | 19.9, 20.5, 21.1 | 28.8, 28.2, 27.1 | | |
| **The third row, without the herd's wait** | | | | 34.6 |

- The model's 2.5 s did not arrive. Writers changed several times per boot, each new one lacked the earlier neighborhoods, and a wait still took 11 to 13 ms on a host that was busy receiving.
- One candidate loses, because the rank cannot tell whose misses are fast.
- **The herd's wait is deleted.** The simulation had chosen it, and real machines are 5 s faster without it. A follower without readahead falls behind just far enough for the plan to supply it.

| Set 4, steal time 0.15 to 0.30 cores | Early, s | `campus` p50, s | Herd p50, s |
|---|--:|--:|--:|
| Two candidates | 24.1, 23.8, 20.7 | | |
| **Four** | 23.5, 25.6, 21.4 | 28.8 | 39.7 |
| Eight | 21.6, 21.3, 23.8 | | |
| Four, which also read around predicted blocks | 23.8, 21.8, 25.6 | | 37.4 |
| Four, with readahead on a herd's other followers | | | 40.2 |
| Four, whose next 24 blocks may use a busy array | | 28.4 | |

None of these differences exceeds the noise. All rows but the second's `campus` run had the last row's rule.

## Where it lost

With 60 cold images, every boot is a writer. These are single simulated runs with two cores per host; the first has `campus` with 120 boots of 100 MiB on 6 hosts, and the second 40 `recorded` boots on 8.

| p99, s; fetched / needed | 60 images | 8 hosts |
|---|--:|--:|
| Before | 26.6; 2.1 | 25.5; 1.5 |
| Every leader wide, with 24 blocks on a busy array | 41.5; 3.3 | 25.8; 2.1 |
| That, for one version per host at a time | 37.4; 2.5 | 24.8; 1.9 |
| **Wide only with eight followers, and no busy array** | 27.3; 2.2 | 24.7; 1.7 |

That rule, fewer candidates in a small crowd, and two good ranks in a row for a candidate came after the last runs on separate machines.

## What stands in the way

- **The chain itself.** A first boot with an application has 10 s of think time, 4 s of hits, writes, flushes and timer lag, and 500 or more dependent misses at 3 to 13 ms. The model's best is 5 s of waits, so 19 s on these machines, against a target of 16 s. A stored profile removes the chain.
- **CPU time.** In a cold herd, hosts are 70% busy or stolen, 40% of their work is the tunnels' and the kernel's, and a transfer has 1.5 blocks. A private file's blocks all have different owners.
- Untried: owners by extent, which would make a file one transfer but needs a placement map per version to keep one array read per fingerprint; and sharing the extents of private files, so that readahead fetches no neighbor.

[Quieter machines](delivery-costs.md) later showed that the wide window loses 1.5 s, and it is deleted. They also measured owners by extent.
