# One loader

## Problem

Node preloading, `image warm` and an agent's boot sets each had their own traversal of a map, their own pacing, and their own way around a hung source.
A node also read maps with a failover of its own, beside the agents' miss policy. The read path had seven classes. A design review expected one loader with
three classes to delete 2,800 lines, most of which [the load plan](load-plan.md) was to replace.

## Design

| Part | Before | Now |
|---|---|---|
| Traversal | A node filtered whole pages by its profile; an agent resolved lists; each had its own rule for errors | `LoadPass`: a plan in its order, or the whole version. Its users supply the map reader, their entries of a page, and what to do with a block |
| A hung source | A node continued after 30 s without any progress. An agent timed out each fetch, kept a table of the unanswered ones, and ran each round twice, with a list of deferred sets | `LoadScheduler`: a job without progress continues in the background, and a later round joins it |
| Pacing | Two token buckets | One, whose rate the caller chooses |
| A node's map reads | Its own ranking, probes and table of outages | The agents' `ClusterSource`, opened at the first read |
| Garbage collection | Two lists of options for the same stages | One enumeration |
| Read classes | Seven | Demand, prefetch and preload. A scan flag and the admission at the array are fields that connections, handshakes and timeouts never see |

The seven behaviors at the array remain, because each is documented and daemons of 0.4.0 send all of them.

**It deleted almost nothing on balance:** about 1,000 lines went, and about 1,000 came. The loops that looked alike were short. Most of the code decides
which tier takes a block, what is garbage, and what `image warm` reports, and each of those rules has a fault case.
An [earlier merge](node-preloading.md#image-warm-uses-the-same-loader) ended the same way. Two further candidates stayed:

- Prefetch's `BlockLoader` is a queue that desktops extend while it runs, through the host cache. A pass has a fixed list, and bypasses that cache for blocks that only the disk takes.
- Without page shares, each node would receive 20 MiB per version after every restart, and for every `image warm --check`.

| Change | Gain | Cost |
|---|---|---|
| Maps through the miss policy | `stopped_nodes_delay_preloading` takes 3 s instead of 33 s | A successor reads a page again if its owner is down, where it used to wait 30 s |
| Only missing blocks are grouped by owner | A round over complete sets sorts nothing (not timed) | |

### What failed

- A map read of the preload class does not leave an owner whose read hangs, because the miss policy tries every path only for a waiting desktop.
  `HungMapStopsNoPreloading` failed for two of three nodes. After 2 s or an error, a second fetch now counts as a waiting scan.
- A set's second part could end successfully after its first had stalled, and the set was then reported as lacking space. The first result that is no success now stays.

## What a prepared storm still fetches

On 150 machines, a prepared `recorded` storm's hosts fetched 0.27 of the blocks that they needed ([full size](full-size-0.5.md)). I suspected the disk tier after the restart.
It was no cause: in the one log that I read, the boot sets were in memory 1.6 s after the agent's start, and a host's desktops waited 0.03 s for its disk. These are that run's counters, per host:

| Fetched during the storm | Blocks | Why |
|---|--:|---|
| Prefetch, readahead and misses | 3,633 | The pilot boots open no application, and read 17,080 distinct blocks. A host needed 20,489, so at least 3,400 were in no boot set. Desktops waited for only 65 |
| Boot set rounds | 1,172 | The plans grew, and a host counted as idle 3 s after each boot |
| Spare disk space | 761 | Each longer plan changed the ranking of the map pages |

The last two also wrote 2,331 blocks, half as many bytes as the desktops did, and ran at up to 1,024 blocks/s between two boots. So, for a minute after any boot, a host now fills no spare space
and starts no round for sets that it has loaded before. A new version, a failed set and `image warm`, with or without `--check`, still start one.

| One machine, one run each | Disk writes | Daemon CPU, s | Mean / p99 boot, s | Fetched / needed |
|---|--:|--:|--:|--:|
| Before | 4,641 | 20.5 | 11.40 / 12.52 | 0.54 |
| With the pause | 0 | 18.8 | 11.22 / 12.06 | 0.54 |

```sh
bootcache-bench storm --workload recorded --images 1 --hosts 4 --desktops 32 --window 48s --cache-state prepared --idle-time 10s \
  --frontend vhost-user --node-disk 0 --node-memory 1GiB --agent-memory 1GiB --agent-argument=--disk=850MiB --array-reads-per-second 15000
```

The times differ by less than the noise of that shared machine. It had no spare fetches to save, and the two pauses were not measured separately. **Most fetches remain, and preloading cannot avoid them:**
nothing names an application's blocks before a desktop starts it, and `--disk 2560MiB` holds a ninth of the three images' other blocks. The pause has not run on 150 machines.

The control of that series' herd fetched 557 blocks per host. All were planned prefetches, and no read missed.

## Large boots

Synthetic Windows-shaped boots of 3 GiB with 20 s of think time, on four cores of a busy machine. Each cell is the p99 of **one run**, and of its control, in seconds. The target is the control's plus 3 s.

| Case | 0.4.0 | Now |
|---|--:|--:|
| Five desktops behind 200 Mbit/s, learned plan | 65.0; 29.6 | 26.6; 25.5 |
| The same, stored profile | 98.4; 27.6 | 27.4; 29.2 |
| Ten desktops on two restarted agents, loopback | 35.0; 30.4 | 30.9; 29.4 |

No block crossed the slow link, against 1,056 and 2,086 MiB. That is the load plan's gain, not the loader's. In a profile of the last row, the cores were 42% idle, desktop threads took 23%, and the main threads 4%.

## Sixty cold images

```sh
bootcache-bench storm --workload campus --hosts 3 --desktops 60 --images 60 --image-size 512MiB --application-size 64MiB --boot-size 48MiB \
  --window 10s --array-reads-per-second 15000 --node-disk 0 --node-memory 2GiB --agent-memory 1536MiB
```

All processes shared four cores, which were 95% busy. The profile is flat: 32% kernel, 18% cryptography, 15% LZ4, 15% bootcache and 12% libc. **The bottleneck is readahead, and it is not fixed.**
Each image has a writer that reads deep, so hosts fetch 2.2 times what they need.

| Design | p99 of each run, s | Array reads / floor | Fetched blocks, for 69,837 |
|---|--:|--:|--:|
| 0.4.0 | 15.8 | 1.68 | |
| Now | 17.2, 17.3; alternated with the last row: 16.4, 15.3, 16.8 | 2.01 | 155,000 to 159,000 |
| `--no-readahead` | 12.7 | 1.02 | 72,592 |
| At most 96 readahead fetches per host, instead of per version | 17.4 | 2.01 | 155,970 |
| At most 32 | 15.6 | 1.98 | 151,055 |
| Shallow windows on a host with more than four writers | 17.2, 14.1, 16.1 | 1.77 | 115,000 to 119,000 |

The last one is `experiments/few-deep-writers.patch`. Its gain here is within the noise, and it loses where cores are free. With 120 desktops of 60 images on 6 hosts, the simulated p99 rose
from 23.9 to 30.4 s with 32 cores per host, and from 75.7 to 76.7 s with two. The number of writers does not tell those hosts apart. A rule would have to measure the host's idle CPU time.

## The array in `long-tail`

The target is an array that is at least 90% busy while demand is queued, with a p99 of at most 30 ms for its other user. The admission needed no change.

The first 40 s at full scale were simulated with [the load plan's options](load-plan.md#method). From 15 to 55 s the array served 13,910 to 14,150 of its 15,000 reads/s to the cluster, and the background p99 was 8.7 ms.
In the first 10 s it served 9,940 to 11,286. The p99 boot took 48.6 s, against a target of 35 s; those 1,006 boots need 51 s of the array.

Four cores cannot saturate the one-tenth site's array, so real processes ran with smaller boots and a slower array:

```sh
bootcache-bench storm --workload long-tail --hosts 15 --desktops 150 --window 10s --boot-size 40MiB --tail-fraction 0.3 \
  --array-reads-per-second 1200 --node-disk 0 --node-memory 256MiB --agent-memory 384MiB --no-read-back
```

| Three alternated runs | Busy while reads stalled, % | Background p99, ms | The array process's own lag, p99, ms |
|---|--:|--:|--:|
| 0.4.0 | 98, 96, 100 | 25.2, 27.3, 24.6 | 8.4, 11.3, 1.3 |
| Now | 93, 98, 97 | **44.0**, 28.8, 29.9 | 21.5, 8.9, 10.2 |

The machine's load average was 60 to 160. The run that missed the target is the one in which the array's process waited longest for a core.
