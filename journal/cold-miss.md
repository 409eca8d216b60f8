# The slowest cold boots

This entry describes release 0.1.2. The [prefetch scheduler](prefetch-scheduler.md) has replaced its limit of 1.1 × the floor.

## Problem

Cold `recorded` had a p99 of 21.6 s against a target of 20 s, with the array idle half of the time and
only 1.12 × the floor read ([peers](peers.md)). One-tenth `campus` was near 20 s too.

Unless noted, figures are the slowest boot in `simulate_storm --threads 1`, as a mean of seeds 1 to 3:

| Name | Options |
|---|---|
| `recorded` | `--workload recorded --hosts 8 --desktops 60 --window 11s --array-reads-per-second 3200 --round-trip 400us --request-time 100us` |
| `campus` | `--scale tenth --desktops 30 --window 12s --round-trip 400us --request-time 100us` |
| 150 hosts (seed 1 only) | `--scale full --desktops 75 --window 3s --network virtual` |

These are only the first seconds of a storm, so waste is given as array reads above the floor. The
whole storms allow about 12,000, 6,300 and 40,000.

## Where the time goes

We assumed that the slowest boot is the first one. In `recorded` it started 3 s later, caught up with
the leader, and then ran beside it. The profile arrived too late to help it, yet soon enough to deny
it leadership, so it had neither predictor. Its 19.4 s (160 desktops in 30 s, seed 1) were 10 s of
think time, 6.0 s of array misses, 1.0 s of node hits and 2.4 s of request round trips and flushes.

## Options

| Option | `recorded` | Waste | `campus` | Waste | 150 hosts | Waste |
|---|--:|--:|--:|--:|--:|--:|
| Before | 21.42 s | 4,152 | 19.87 s | 4,521 | 35.3 s | 36,536 |
| **A boot that catches up leads too, up to 4 leaders** | 20.88 | 4,480 | 19.85 | 4,639 | 33.5 ¹ | 40,707 |
| The same without a limit (150 hosts: 10 leaders) | 20.87 ¹ | 4,733 | 19.84 ¹ | 4,748 | 32.0 | 51,415 |
| Every follower reads 2 blocks ahead | 20.53 | 5,089 | 19.15 | 6,552 | 33.2 | 41,477 |
| Followers read ahead only what a node already has | 21.32 | 4,170 | 19.85 | 4,495 | 34.4 | 36,552 |
| A quarter of the novelty starts leadership | 21.22 | 4,256 | 19.85 | 4,597 | | |
| Readahead paced at the array's service time | 21.34 | 4,113 | 19.84 | 4,458 | | |
| Bonus 0.7 | 20.92 | 9,973 | | | | |
| Bonus 0.7, blocks beyond the third fetched one at a time | 20.52 | 9,828 | 18.38 | 11,923 | | |
| Blocks beyond the eighth fetched four at a time | | | | | 38.7 | 36,359 |
| The shipped rule with `--readahead-bonus 0.7` | 20.49 | 11,066 | 18.56 | 12,408 | | |

¹ A boot has caught up after 64 late matches, instead of the shipped 32. In `recorded`, 16, 32 and 64
are equal.

On whole one-tenth storms the shipped rule leaves `campus` at 1.066 to 1.069 × the floor (three seeds;
before, 1.066 to 1.068), and takes `herd` from 1.066 to 1.070. On 150 hosts, p99 falls from 34.1 to
33.0 s for 1,968 more reads (500 desktops in 20 s), and from 35.1 to 33.2 s for 520 more (a herd of 600).

Readahead for every follower gains more, but exceeds the waste limit of `campus` with 30 desktops. A
larger bonus exceeds it too, so it is an option for sites whose array has idle capacity.

We expected demand reads to queue behind speculation, and pacing to fix that. It gained under 0.1 s:
at a depth of 2 or 3, a boot's speculation has left the array's queue before its next miss. Deferring
distant blocks helps only at a bonus that the limit forbids, and costs 3 s on a slow network.

## The bound

No bound holds for every predictor, because a perfect one is a profile. `experiments/readahead`
therefore has an oracle, which fetches exactly those blocks near a read that the boot will need. No
readahead with that reach can wait less. I/O wait of a first boot, with 1.4 ms per fetch:

| Policy | `recorded` | `campus` | Fetches / blocks read |
|---|--:|--:|--:|
| None | 8.72 s | 8.27 s | 1.00 |
| Shipped, bonus 0.35 (a depth of about 2; 4 in streams) | 4.22 s | 4.48 s | 1.17 |
| Oracle within 2 blocks | 3.47 s | 3.27 s | 1.00 |
| Oracle within 4 blocks | 2.23 s | 2.12 s | 1.00 |
| Oracle within 16 blocks | 0.87 s | 0.87 s | 1.00 |

Two more attempts failed to extract the oracle's knowledge from the requests. Both were trained on one
image and tested on another, in throwaway models.

- Logistic regression on 11 features (distance, request size, stream length, density of earlier reads)
  waited 6.14 s at 1.14 × and 4.33 s at 1.27 ×. Fixed depths waited 5.38 s at 1.15 × and 3.93 s at 1.26 ×.
- Forward and backward windows in bytes, optimized for 21 request classes, gained 1 to 8% at equal
  waste. They appear to encode Linux's `mmap` read-around, so other guests would not gain.

A third model fetched the gaps of any neighbourhood that a boot had read densely. The best of 192 settings
waited 5.48 s at 1.19 ×, where fixed depths interpolate to 5.69 s (four boots, an array of 2,860 reads/s).

## One miss on real processes

`perf record` on three first boots of `recorded`, at a load average of 85, in CPU µs per array read:

| Thread | Total | Largest parts |
|---|--:|---|
| Agent, desktop loop | 100 | `sendmsg` 34 |
| Agent, main loop | 138 | own code 40, `sendto` 25 |
| Node, worker | 246 | `sendto` 53, OpenSSL 68 |
| Node, main loop | 300 | own code 65, OpenSSL 60 |
| Agent, worker | 255 | OpenSSL 120, `recvfrom` 31 |
| Off the path: page faults, disk tier | 651, 160 | |

The profile is flat. Sending a reply from the node's main loop would save one wake-up, an estimated
2% of a miss, which that machine could not resolve. That underestimated the wake-ups:
[removing five of them](thread-handoff.md) later gained 0.7 s.

## Results on real processes

Commit `03ef0e0` and the tag `baseline`, on an otherwise idle virtual machine with 32 AMD EPYC cores.
The systems ran alternately, cells list the runs in order, and every run passed verification. The
physical host was busier during the first `recorded` runs.

```sh
bootcache-bench storm --directory /dev/shm --workload recorded --hosts 8 --desktops 160 --window 30s \
  --array-reads-per-second 3200
```

| With | Boot p50 (s) | Boot p99 (s) | Maximum (s) | Array reads / floor | CPU s per GiB |
|---|---|---|---|---|---|
| The defaults | 13.3, 12.4, 12.4 | 25.1, 21.5, 21.7 | 25.4, 21.9, 22.1 | 1.124, 1.126, 1.124 | 5.14, 3.53, 3.52 |
| `--system tiered` | 13.7, 13.1, 13.2 | 24.3, 23.4, 23.5 | 24.7, 23.8, 23.9 | 1.432 | 3.43, 3.04, 3.10 |
| `--agent-argument=--no-readahead` | 12.5 | 25.4 | 25.7 | 1.004 | 3.54 |
| `--agent-argument=--no-boot-profiles` | 12.7 | 21.6 | 22.0 | 1.128 | 3.98 |
| `--cache-state profiled` | 12.0 | 16.2 | 16.6 | 1.038 | 3.00 |

```sh
bootcache-bench storm --directory /dev/shm --workload campus --scale tenth --desktops 150 --window 60s
```

| With | Boot p50 (s) | Boot p99 (s) | Maximum (s) | Array reads / floor | CPU s per GiB |
|---|---|---|---|---|---|
| The defaults | 12.9, 12.2, 12.4 | 22.1, 21.5, 21.7 | 22.4, 21.7, 21.9 | 1.081, 1.081, 1.082 | 6.57, 5.15, 5.26 |
| `--system tiered` | 13.1, 13.1, 13.0 | 24.0, 23.5, 23.7 | 24.4, 23.8, 24.0 | 1.172 | 4.14, 4.02, 3.92 |
| `--bootcache BASELINE/build/bin/bootcache` | 13.2, 13.4, 15.1 | 28.2, 28.1, 27.3 | 28.5, 28.5, 27.6 | 1.002 | 5.96, 6.02, 5.84 |

Both workloads miss the p99 of 20 s. Their I/O wait p99 is 0.87 and 0.86 × the tiered peer's, against a
target of 0.5. Profiled I/O wait is 6.2 s against 2 s; this array needs 9.5 s for the floor. Readahead
alone gains 3.7 s at p99. Learned profiles gain nothing at p99 over loopback, and 0.3 s at the median.

**The two leadership changes gained nothing measurable here:** `7d12bca` had a p99 of 21.6 s on another
machine of the same type. Simulation of this storm gives 19.05 s without the catch-up rule and 19.51 s
with it. Seed 1 is the rule's worst: over seeds 1 to 8 it takes the mean p99 from 19.43 to 19.15 s, and
the mean maximum from 20.53 to 19.98 s. The simulation is also 2 s too optimistic, partly because it
assumes 100 µs per request where the median read takes 143 µs.

These leaders also shared their private blocks, which [cost rereads](eviction.md#several-leaders).
[Co-leaders](boot-profiles.md#co-leaders) have replaced them.
