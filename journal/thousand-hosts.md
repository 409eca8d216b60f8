# 1,000 hosts, and boot admission

**Every figure here is simulated**, from one seed, except in the sections on real processes and the row marked "Measured".

## Problem and result

The target is 40,000 desktops on 1,000 hosts within 240 s, with 30 live versions and the same array of 15,000 reads/s:
a p99 boot time of 20 s, and at most 1.1 times the floor in array reads.

**A cold cluster misses both figures. After `image warm`, a one-third site meets both.**

| `campus`, 10 versions per image | Desktops | Boot p50 / p99 / max | Reads / floor | Array bound |
|---|--:|--:|--:|--:|
| **1,000 hosts, all 240 s, cold** (`f0fa98f`) | 40,000 | 10.9 / **35.5** / 40.9 s | **1.14** | 17.0 s |
| The same at `3dbb225` | 40,000 | 10.9 / 37.4 / 42.1 s | 1.30 | 17.0 s |
| One third, first 15 s, after `image warm` (`3dbb225`) | 833 | 11.0 / 12.9 / 13.2 s | 0 | |

The cold storm reads 681,852 blocks for a floor of 600,276, with a background p99 of 10.5 ms and no failed read. The array is
saturated for 45 s, and every desktop that starts after 40 s boots within 15 s.

The array bound is the least time that any cache could give its slowest boot, with no think time and no wasted read. The
desktops of the first 15 s need 433,000 distinct blocks, which is 30 s of the array, mostly from the application regions. A boot
spreads its reads over 10 s of think time, so even ideal scheduling would be near 20 s.

## Design changes that were tried

Boot time, on one third of the site for the first 15 s:

| Variant | p99 |
|---|--:|
| Release 0.1.0 | 31.8 s |
| Shipped | 31.0 s |
| One leader per version, and no co-leaders | 30.8 s |
| Leaders are exempt from boot admission | 31.5 s |
| Admission by the smoothed queueing delay, on which all nodes agree | 28.9 s |
| Ten nearly identical versions, with a profile each | 27.0 s |
| One version, and so one profile | 27.9 s |

The last two rows show what related versions would gain from sharing one profile and leader: no time, and 1% of the reads.
Their leaders' requests already coalesce at the nodes. The smoothed delay was rejected, because it charges every read double, so
that any sustained jitter would limit young boots to half of the array.

## Profiles learned from another version

A host applied the profile that it had learned from one version to all others, where patched files have other offsets. It thus
prefetched blocks that no desktop reads. The first remedy ignored the learned profile whenever the shared one had half its length.
That slowed warm mornings, probably because a leader whose reads are predicted stops appending, which leaves the shared profile
incomplete. The shipped rule always uses boots of the same version, and ignores only those of other versions.

Cells are boot p99 and array reads ÷ floor, from `simulate_storm --scale full --images 1 --hosts 40 --desktops 400 --window 90s
--round-trip 1ms` with the row's options. The small host cache makes a warm boot depend on its profile.

| Options | Always use it | Prefer the shared profile | Shipped |
|---|--:|--:|--:|
| `--versions 10` | 16.3 s, 1.23 | 16.3 s, 1.13 | 16.3 s, 1.13 |
| `--versions 10 --cache-state profiled` | 11.9 s, 1.17 | | 11.9 s, 1.06 |
| `--versions 10 --cache-state warm` | 11.5 s, 0.32 | 11.5 s, 0.31 | 11.5 s, 0.31 |
| `--versions 10 --cache-state warm --agent-memory 256MiB` | 16.5 s, 0.32 | 14.4 s, 0.31 | 14.4 s, 0.31 |
| `--cache-state warm --agent-memory 256MiB --tail-fraction 0.01` | 12.3 s, 0.41 | **12.9 s**, 0.41 | 12.3 s, 0.41 |

A boot's version is kept only in memory, which avoids a new file format. After a restart an agent therefore uses all saved boots.
The remaining excess is probably the readahead of each version's leaders around relocated files, which does not coalesce.

## Method

`tests/storm_simulation` replays a benchmark workload on the production agent and node.

```sh
ninja -C build simulate_storm
build/tests/simulate_storm --scale full --hosts 1000 --versions 10 --round-trip 1ms \
    --desktops 40000 --threads 10 --verbose
```

| Part | Model |
|---|---|
| Caches, maps, profiles, readahead, ownership, RPC, health, catalog, array scheduling | Production code |
| Array | One FIFO queue, 1 ms latency, and a background client at 5% |
| Compression | A node's reply occupies the links for 1/1.9 of a block, unless a desktop awaits it from the array. Its CPU time is not modeled |
| Network | Round trip, exponential jitter, one FIFO queue per host and direction for all traffic, two round trips per handshake |
| CPU | A FIFO queue on each host's cores, with fixed times per guest request, block sent and block received |
| Writes and flushes | Only their time. They do not reach the overlay |
| Data blocks | Distinct fingerprints on one shared buffer, so bytes are not checked and the disk tier is off |
| Versions | 3 families of 10. Each patch rewrites and relocates 5% of the 1 MiB extents. Each desktop draws its version uniformly |

`--network 10gbit` is an assumption: 0.2 ms, 8 cores, 30 µs per request, 150 µs per block and 0.5 ms per flush. The runs with
many versions use it with a round trip of 1 ms, which is pessimistic and simulates faster.

The first version used `SimulatedCluster` on one thread, at 0.13 CPU seconds per desktop with a flat profile of cache misses.
Now each host has its own clock, and all run one network latency at a time in parallel. The result does not depend on the
thread count. Idle threads first spun, which took 65% of the CPU time on a loaded machine; they now sleep.

The whole storm takes 23 minutes, 7,800 CPU seconds and 40 GiB, with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`. Two
reductions keep the full 500 MiB boots:

- *First 15 s:* the full arrival rate. The slowest boots are among these, but later desktops do not compete with them, and no
  host has learned a profile yet. Both the times and the reads are optimistic.
- *One third:* one family, a third of the hosts and desktops, and 5,000 reads/s. Families share no blocks, so the array's load
  is the same. A host fetches fewer common blocks.

Compression was added after the figures of the first three sections.

## With hints and far readahead

These runs compare release 0.1.2 with `0578102`, at 10 Gbit/s. Only the first part of each storm was simulated, because a boot costs
two to four times as much CPU time as it did. The p99 of a first part is about its fifth slowest boot, which is pessimistic for `campus`.

```sh
SITE="build/tests/simulate_storm --scale full"
$SITE --workload campus --desktops 500 --window 20s          # And --workload long-tail
VERSIONS="$SITE --images 1 --versions 10 --array-reads-per-second 5000 --round-trip 1ms"
$VERSIONS --hosts 100 --desktops 250 --window 4.5s
$VERSIONS --hosts 333 --desktops 833 --window 15s            # And --cache-state prepared
```

| Boot p50 / p99, reads ÷ floor | 0.1.2 | A leader's far readahead needs idle time | It may use a busy array (`0578102`) |
|---|--:|--:|--:|
| Cold `campus` | 11.1 / 14.1 s, 1.19 | 10.9 / 15.9 s, 1.73 | 10.9 / 14.5 s, 1.80 |
| Cold `long-tail` | 18.7 / 21.8 s, 1.08 | 20.2 / 23.8 s, 1.33 | 21.1 / 26.7 s, 1.43 |
| Cold, 100 hosts, 10 versions | 23.8 / 26.1 s, 1.12 | | 27.5 / 31.3 s, 1.86 |
| Cold, 333 hosts, 10 versions | 26.5 / 31.3 s, 1.08 | | 41.9 / 49.8 s, 1.56 ¹ |
| Prepared, 333 hosts, 10 versions | | 10.8 / 11.2 s, 0.48 | |

¹ A prototype of the same rule, without hints and without the followers' far readahead.

**Only the prepared row meets its target, and every cold row is slower than 0.1.2.** The whole 1,000-host storm was not run: its
first 10 s had taken 12 minutes and over 11 GB for 13 simulated seconds when it was stopped.

On a fast network, cold boots are limited by the array, so every wrong guess costs time. In `campus`, private reads and hints fill
the idle window, so a leader's far readahead was declined and left it a depth of 3. Variants on the first 6 s
(`--desktops 150 --window 6s`):

| Variant | p50 / max | Reads ÷ floor |
|---|--:|--:|
| 0.1.2 | 11.9 / 13.9 s | 1.36 |
| A leader's far readahead needs idle time | 11.8 / 15.3 s | 2.06 |
| The same with an adjacent depth of 8 | 11.7 / 15.1 s | 2.14 |
| It may use a busy array | 12.2 / 14.4 s | 2.34 |
| The same, and only leaders send hints | 12.3 / 14.4 s | 2.09 |
| The same without hints or the followers' far readahead | 12.2 / 14.4 s | 1.55 |
| The same without hints, at depths of 12 forward and 2 backward | 11.4 / 14.1 s | 1.46 |

Choosing the rule from `campus` alone was a mistake: on a saturated array with many leaders, it loses more than it gains there.
Giving that readahead a `boot_age` of 1 ms, so that admission declines it while the array has a queue, took the 100-host row to
27.0 / 29.3 s and 1.51. That variant was not run on the other rows.

## Real processes

`bootcache-bench --versions` gives real processes the simulation's versions. This procedure runs 1,000 hosts, seven on each machine
with 2 cores and 8 GB:

```sh
WORKLOAD="--scale full --workload patch --hosts 1000 --desktops 40000 --versions 10 --window 100s
  --image-size 512MiB --application-size 128MiB --boot-size 8MiB --think-time 4s"
AGENT_OPTIONS="--memory 256MiB --disk 512MiB"
NODE_OPTIONS="--memory 128MiB --disk 512MiB"
```

1. Prepare as for [several machines](../docs/benchmarking.md#several-machines). Every boot opens connections to the repository, so give it a machine that serves no image reads.
2. Start all daemons at one time. Record how long `bootcache status` takes to succeed, and then each daemon's
   idle CPU time, RSS, threads and descriptors from `/proc`.
3. Run one `replay` per host. At 25 s, run `bootcache image publish image-0 nbd://array:10809/image-0.v11 --no-copy`
   on the repository's machine. Kill every tenth node at 50 s, and run `bootcache image rollback image-0` at 75 s.
4. Stop all daemons, start them at one time, and repeat step 2 and a `replay` with `--morning 2`.
5. Give `merge` the start and the end of both commands, as in `--action publish 25 --action publish 31`. It then
   checks each boot's version.

A rehearsal of that procedure ran 28 hosts on loopback, seven per pair of cores. All 1,120 desktops booted with every byte correct
through a publish, a rollback and the loss of three nodes, and so did 112 after a restart of all daemons.
[Cluster size](cluster-size.md) has what a daemon costs beside 1,000 real nodes.

## Calibration

Cold `campus` on 150 virtual machines with 4 cores, 1,250 desktops in 50 s, at commit 9a7e7ee. The round trip (2 ms), bandwidth,
CPU times and flush time of `--network virtual` were measured there. Jitter is fitted.

| | Boot mean / p50 / p99 / max | Wait per desktop: node memory / array queue / array | Read p99 | Array reads |
|---|--:|--:|--:|--:|
| **Measured** | 24.2 / 22.0 / 42.3 / 44.2 s | 6.00 / 0.49 / 2.23 s | 20.4 ms | 318,843 |
| Jitter 3 ms, 400 MB/s (the preset) | 19.6 / 17.8 / 32.6 / 36.4 s | 4.69 / 0.31 / 2.16 s | 17.3 ms | 315,065 |
| Jitter 1 ms, 120 MiB/s | 24.0 / 21.6 / 42.9 / 44.5 s | 7.64 / 1.45 / 2.52 s | 24.1 ms | 314,493 |

- The simulated rows run release 0.1.0. The floor is identical, and array reads are within 2%.
- The preset is 23% low at p99. The last row matches the boot times within 2%, because
  [queueing on the links](fan-out.md) replaces most of the jitter. Its read waits are a third too long, and its writes and
  flushes do not slow down under load.
- This is a comparison with one run, not a prediction. The same build took 74 s on other machines.

## Boot admission

With a saturated array, the first boots were the slowest, at three times the array's bound. "Oldest boot first" had little
effect, because a node's queue holds about one read. Every read also waited up to 13 ms in the array's own queue, including
those of the leaders that all other boots follow.

`src/array/boot_admission.h` puts a leaky bucket in front of the queue. Reads fill it while the array's queueing delay exceeds
1 ms (up to 3 ms on a path with that much jitter), and a read passes when its boot's age is ten times the level. Young boots therefore wait, for at most 2 s per read, and
old ones find an array with a queue of about 3 ms.

| One-third site (50 hosts) | Without: p99, background p99 | With |
|---|--:|--:|
| `long-tail`, all 240 s | 36.2 s, 14.9 ms | 26.3 s, 10.2 ms |
| `long-tail`, first 20 s | 32.4 s, 14.4 ms | 21.1 s, 10.5 ms |
| The same, 2 ms network with 1 ms of jitter | 40.2 s, 10.2 ms | 38.3 s, 8.7 ms |
| `campus`, first 20 s | 16.1 s, 5.5 ms | 16.1 s, 5.6 ms |
| The same, 2 ms network with 1 ms of jitter | 34.7 s, 1.9 ms | 34.7 s, 1.9 ms |
| A herd of 300 | 19.9 s, 14.7 ms | 19.6 s, 14.4 ms |
| `recorded`, 8 hosts | 17.3 s, 8.4 ms | 17.4 s, 8.1 ms |

It gains much less when a node's share is 15 reads/s, because each bucket then sees too few reads to agree with the others.
Options tried on 333 hosts, 10 versions, first 10 s:

| Variant | p99 | Reads / floor |
|---|--:|--:|
| No admission | 37.1 s | 1.23 |
| Queueing delay from the last 6 samples; blocks with several waiters exempt | 34.8 s | 1.24 |
| The same, speculation exempt too | 36.3 s | 1.25 |
| 2 samples | 34.5 s | 1.24 |
| 2 samples, speculation counts as 3 s younger (**chosen**) | 32.4 s | 1.20 |
| 2 samples, speculation declined unless the bucket is empty | 33.2 s | 1.11 |
| 1 sample (rejected: it cannot tell jitter from a queue) | 31.7 s | 1.18 |
| A target delay of 5 ms | 35.1 s | 1.21 |
| Nodes on only 40 hosts, no admission | 33.8 s | 1.20 |
| Nodes on only 40 hosts, with admission | 30.1 s | 1.19 |

The age factor was 5, 10 or 20 in these rows, which by itself moved p99 by about 1 s. Speculation is subject to admission only if
it carries its boot's age, as it does in the runs with many versions.

Its cost: if jitter is mistaken for a queue, a reader gives boots younger than 30 s only half its fair share. That matters most
to an isolated host, which was not simulated.

## Thirty versions with load plans and agent groups

The question was what grows with the hosts or the versions, before a run with 150 nodes and 1,000 agents. **Nothing here had 1,000 hosts.** The simulated sites keep
its 6.7 hosts per node, and *third* and *sixth* also its 100 array reads/s per node. Each figure is from one run.

```sh
SITE="simulate_storm --scale full --network shared --steal 0 --versions 10 --agent-memory 4GiB"
$SITE --hosts 48 --nodes 7 --desktops 1920 --first 30s                                                     # Small: 30 versions, an idle array
$SITE --hosts 333 --nodes 50 --desktops 13333 --images 1 --array-reads-per-second 5000 --first 15s         # Third
$SITE --hosts 166 --nodes 25 --desktops 6666 --images 1 --array-reads-per-second 2500 --first 20s \
  --boot-size 250MiB --application-size 4GiB --image-size 20GiB                                            # Sixth
```

| Site | Mean / p99, s | What a boot waits for |
|---|--:|---|
| Small, prepared | 12.3 / 13.0 | 0.7 s for nodes, and 0.2 s for the array |
| Small, profiled | 21.5 / 32.2 | 6.0 s for the array's latency, and 1.9 s for nodes |
| Third, profiled | 27.3 / 37.4 | 12.1 s in the nodes' array queues. Its floor takes the array 30 s |
| Sixth, cold, first 15 s | 36.0 / 43.3 | 13.4 s for nodes, and 11.8 s for the array. Hosts fetch 2.6 times what they need |

### Changes

| Change, each by itself | Measured on | Before | After |
|---|---|--:|--:|
| The oldest boots overtake others at the array for up to 3 s | Sixth, profiled, first 30 s: p99 / maximum | 36.3 / 40.5 s | 30.3 / 32.0 s |
| | Cold `long-tail`, 50 hosts with nodes, 5,000 reads/s, first 20 s: p99 | 39.2 s | 39.2 s |
| The whole map is a bulk load, and so passes through groups | Small, profiled: p99; sent by nodes | 32.2 s; 44.7 GB | 30.7 s; 41.2 GB |
| A plan's blocks are looked up in the map, which was walked for every round and check | CPU time of a whole prepared simulation of 16 hosts and 10 versions, two runs each. The gain is near the noise | 44.5, 42.0 s | 39.9, 41.1 s |
| `image warm` polls at most 200 agents a second, up to 1,000 agents | 300 real agents: the command's CPU time; duration | 6.0 s; 18.9 s | 2.9 s; 14.5 s |

### A saturated array's queue is at one node

I expected wasted speculation, and then starved planned blocks. Neither explains the p99. A log of every array read showed that **one of 25 nodes had 60% of the waiting time:** 1.6 s
per read, against a median node's 22 ms. Boots are a closed loop, so they collect at whichever reader is slightly slower. An age of 10 s was worth a lead of 0.33 s, which
orders nothing in such a queue, and a boot's time depended on how many of its blocks that node owned.

| Sixth, profiled | Mean / p99 / maximum, s | Longest read, s | Reads / floor |
|---|--:|--:|--:|
| **First 15 s**, unchanged | 21.7 / 31.7 / 34.0 | 4.1 | 1.33 |
| A. Planned blocks rank like those with two waiters | 21.1 / 31.3 / 33.3 | 2.4 | 1.33 |
| A, without hints | 21.3 / 31.2 / 35.1 | 2.3 | 1.09 |
| A, without any readahead | 20.9 / 30.6 / 35.1 | 2.0 | 1.03 |
| **First 20 s**, unchanged | 20.7 / 32.3 / 36.2 | 2.3 | 1.29 |
| A reader's share is 70 to 100% by the length of its queue | 21.0 / 31.1 / 33.1 | 3.8 | 1.28 |
| The same with 70 to 130% | 20.6 / 30.9 / 31.6 | 2.4 | 1.28 |
| The lead is a third of the age, without a limit | 20.4 / 27.9 / 29.1 | 5.7 | 1.28 |
| **The same, and a read that has waited 3 s goes first** (chosen) | 20.6 / 28.8 / 29.9 | 3.2 | 1.29 |
| The lead is the whole age, with that limit | 20.9 / 28.7 / 31.2 | 3.3 | 1.28 |

Speculation uses only time that the queued node cannot use, mostly after the peak. The limit stays because the lead alone would let a read wait for 20 s.

### Real processes on one machine

`experiments/cluster_size/many_agents.py` ran 300 agents on three cores, and two nodes and the commands on a fourth, with 30 small versions that had profiles. Other work shared the machine.

| Step | Seconds | The command's CPU seconds |
|---|--:|--:|
| `host add`, each | 0.03 | |
| `status` | 0.6 | 0.4 |
| `image warm --check` of 30 versions | 1.5 | 0.5 |
| `image publish`; `image rollback` | 5.7; 1.2 | 0.9; 0.5 |
| From starting all daemons again until `status` succeeds | 22 | |

Idle, a node took 4.6% of a core while it owned half of the plans, and an agent 0.5%. With 500 agents on the nodes' own cores, the nodes starved: the first start took 91 s, and `image warm` failed.

Agent groups ran under the benchmark's faults, with 16 hosts, 2 nodes, 4 images with profiles and 48 boots of 48 MiB on four cores. Every byte was correct, and no request failed.

| Fault | `restart-agent` | `kill-node` | `pause-node` | `isolate-host` | `split-cluster` | `kill-all` | `restart-all` |
|---|--:|--:|--:|--:|--:|--:|--:|
| p99 boot, s | 7.5 | 8.6 | 8.8 | 9.0 | 9.2 | 9.5 | 17.8 |
| Longest read, s | 1.04 | 0.22 | 0.91 | 0.81 | 0.90 | 0.32 | 3.36 |

The cores were saturated, which may explain why `kill-node` exceeds its target of 0.1 s. There was no run without groups.

### What remains

- **A profiled `campus` storm is bound by the array,** so twice a limit of 12 s is out of reach.
- Nodes preload a superseded version only while it is assigned in the catalog. Where they never had it, the small prepared storm reads 0.31 of its floor from the array.
- Boot sets do not pass through groups. By calculation, 1,000 hosts need 165 s for the 50,000 blocks of 30 `campus` versions, which is acceptable on the evening before.
- The [gaps of agent groups](agent-groups.md#what-remains) are unchanged. With 30 versions, hosts fetch 1.28 times what they need, readahead included.
- Sibling versions still have a writer each. Sharing one was not tried again; the cold row's fetches suggest that it now matters.
