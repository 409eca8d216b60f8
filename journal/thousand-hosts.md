# 1,000 hosts, and boot admission

**Every figure here is simulated**, from one seed, except the row marked "Measured".

## Problem and result

The target is 40,000 desktops on 1,000 hosts within 240 s, with 30 live versions and the same array of 15,000 reads/s:
a p99 boot time of 20 s, and at most 1.1 times the floor in array reads.

**A cold cluster misses both figures. After `image warm`, a one-third site meets both.** The reductions are explained under Method.

| `campus`, 10 versions per image | Desktops | Boot p50 / p99 / max | Reads / floor | Background p99 | Array bound |
|---|--:|--:|--:|--:|--:|
| 1,000 hosts, first 15 s, cold, before boot admission | 2,500 | 30.6 / 38.4 / 38.9 s | 1.18 | 15.7 ms | 16.5 s |
| 1,000 hosts, first 30 s, cold, without boot admission | 5,000 | 30.0 / 45.1 / 46.2 s | 1.16 | 17.3 ms | 16.5 s |
| 1,000 hosts, first 15 s, cold | 2,500 | 29.0 / 35.6 / 37.3 s | 1.19 | 13.4 ms | 16.5 s |
| The same with patches of 1% | 2,500 | 23.9 / 30.3 / 32.1 s | 1.15 | 12.8 ms | 13.0 s |
| **One third, all 240 s, cold** | 13,333 | 10.9 / **33.3** / 40.2 s | **1.16** | 10.7 ms | 15.7 s |
| One third, first 15 s, after `image warm` (296 s) | 833 | 11.1 / 13.4 / 14.0 s | 0 | 1.0 ms | |

The array bound is the least time that any cache could give its slowest boot, with no think time and no wasted read. The
desktops of the first 15 s need 433,000 distinct blocks, which is 30 s of the array, mostly from the application regions. A boot
spreads its reads over 10 s of think time, so even ideal scheduling would be near 20 s. The array is saturated for 40 s, and every
desktop that starts after 35 s boots within 19 s.

Two causes of the remaining gap are unfixed:

- 16% of the reads are never used. With boots that have almost no common part it is 4%, which points at the leaders' deep readahead:
  each of the 30 versions has its own leader. Declining all speculation under load lowered the reads but not the boot times.
- With 1,000 nodes, boot admission separates old from young boots only roughly (see below).

## Method

`tests/storm_simulation` replays a benchmark workload on the production agent and node.

```sh
ninja -C build simulate_storm
build/tests/simulate_storm --scale full --hosts 1000 --versions 10 --round-trip 1ms \
    --desktops 2500 --window 15s --threads 8 --verbose
```

| Part | Model |
|---|---|
| Caches, maps, profiles, readahead, ownership, RPC, health, catalog, array scheduling | Production code |
| Array | One FIFO queue, 1 ms latency, and a background client at 5% |
| Network | Round trip, exponential jitter, one link per host and direction, two round trips per handshake |
| CPU | A FIFO queue on each host's cores, with fixed times per guest request, block sent and block received |
| Writes and flushes | Only their time. They do not reach the overlay |
| Data blocks | Distinct fingerprints on one shared buffer, so bytes are not checked and the disk tier is off |
| Versions | 3 families of 10. Each patch rewrites and relocates 5% of the 1 MiB extents. Each desktop draws its version uniformly |

`--network 10gbit` is an assumption: 0.2 ms, 8 cores, 30 µs per request, 150 µs per block and 0.5 ms per flush. The runs with
many versions use it with a round trip of 1 ms, which is pessimistic and simulates faster.

The first version used `SimulatedCluster` on one thread, at 0.13 CPU seconds per desktop with a flat profile of cache misses.
Now each host has its own clock, and all run one network latency at a time in parallel. The result does not depend on the
thread count. Idle threads first spun, which took 65% of the CPU time on a loaded machine; they now sleep.

**The whole storm on 1,000 hosts has not been run.** Its first 30 s take 1,970 CPU seconds, and the whole an estimated 7,500
and 35 GB. Two reductions keep the full 500 MiB boots:

- *First 15 s or 30 s:* 1,000 hosts at the full arrival rate. The slowest boots are among these, but later desktops do not
  compete with them, so the times are somewhat optimistic.
- *One third:* one family, a third of the hosts and desktops, and 5,000 reads/s. Families share no blocks, so the array's load
  is the same. A host fetches fewer common blocks.

## Calibration

Cold `campus` on 150 virtual machines with 4 cores, 1,250 desktops in 50 s, at commit 9a7e7ee. The round trip (2 ms), bandwidth,
CPU times and flush time of `--network virtual` were measured there. Jitter is fitted.

| | Boot mean / p50 / p99 / max | Wait per desktop: node memory / array queue / array | Read p99 | Array reads |
|---|--:|--:|--:|--:|
| **Measured** | 24.2 / 22.0 / 42.3 / 44.2 s | 6.00 / 0.49 / 2.23 s | 20.4 ms | 318,843 |
| Jitter 1 ms | 15.3 / 14.6 / 22.7 / 23.4 s | 1.57 / 0.06 / 1.13 s | 8.0 ms | 317,282 |
| **Jitter 3 ms** (chosen) | 20.8 / 17.9 / 37.2 / 39.5 s | 5.64 / 0.37 / 2.32 s | 18.4 ms | 318,309 |
| Jitter 2 ms, 110 MiB/s | 21.7 / 19.5 / 38.1 / 40.0 s | 6.90 / 0.12 / 2.26 s | 22.5 ms | 316,971 |
| Jitter 1.4 ms, 85 MiB/s | 24.8 / 23.2 / 43.5 / 45.1 s | 9.68 / 0.08 / 2.65 s | 27.8 ms | 315,601 |

- The floor is identical, and array reads are within 1% whatever the network.
- The chosen model is 12% low at p99 and 18% low at p50. Part of that is writes and flushes, which were slower under load.
  The last row matches the boot times better, but for the wrong reason: its waits are in the wrong tier.
- This is a fit to one run, not a prediction. With nearly idle network figures (1 ms of jitter), p99 is 46% low.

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
