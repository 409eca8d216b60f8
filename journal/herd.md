# A cold herd, and slow machines, on 150 hosts

## Problem

2,000 desktops of one image start within 200 ms, and should boot in 20 s. They do not yet.

The set-up is that of [performance.md](../docs/performance.md#separate-machines). **Each row is one run**, all on one set of machines. Nearly
equal builds differ by about 2 s at the median and 4 s at p99, so only larger steps are results. The base is `7c9be4e` or a few commits earlier.

## Where the time goes

| Herd | p50 / p99, s | Fetches per host | Busy CPU s per host | Of that: agent, node, replay, tunnel |
|---|--:|--:|--:|--:|
| 0.2.0, cold | 35.1 / 38.2 | 23,800 | 44.3 | 15.7, 3.7, 8.6, 6.9 |
| 0.2.0, control | 13.9 / 17.8 | 640 | 17.5 | 8.9, 0.1, 7.9, 0.5 |
| Base, cold | 31.3 / 34.9 | 22,800 | 40.5 | 13.8, 3.5, 8.2, 6.3 |
| `fd7d391`, cold | 32.9 / 39.0 | 23,300 | 42.1 | 14.0, 3.9, 8.4, 6.7 |
| Base, after one boot on one host | 23.3 / 32.6 | 19,600 | 35.5 | 12.6, 2.9, 7.9, 5.0 |

A fetch costs about 1 ms of CPU, of which the daemons use 0.37 ms, and the tunnel and kernel the rest. A host needs 17,700 blocks, so by
calculation its two cores allow (17.5 + 17.7) / 2 = 18 s at these costs, without steal time or a wasted fetch.

The herd is not bound by CPU alone. Its fastest desktop takes 30 s, on a host that is under 60% busy. Every desktop catches up with the first
boot, and then waits for about 1,000 reads of 15 ms each. The last row shows what a perfect predictor would gain: 8 s at the median, and
little at p99.

## Options

| Change to the base | p50 / p99, s | Result |
|---|--:|---|
| A two-level tree with 12 relays, for shared prefetch | 33.7 / 38.0 | More node CPU and longer waits. Failovers read 10 blocks twice |
| No relay for slow nodes | 32.3 / 35.4 | Within noise |
| No prefetch congestion rule | 33.9 / 38.2 | 12% more fetches; the rule stays |
| No hints | 37.8 / 39.9 | Hints stay |
| No compression | 36.6 / 40.4 | Compression stays; these links are slow |
| Readahead depth from the density of nearby reads | 33.6 / 36.2 | Within noise, also on `campus` and `recorded`. It could replace the congestion rule and the deep reader |
| A minimum readahead of 6 blocks | 32.9 / 35.6 | Within noise |
| 64 prefetches in flight | 31.0 / 37.1 | Within noise |
| Profile polls every 50 ms | 33.1 / 36.4 | Within noise |
| Nodes at nice -10 | 31.3 / 38.7 | Within noise |
| `--threads 1` | 32.6 / 35.8 | Within noise |

The first guess was that hosts in lockstep delay the leader. Three variants of `fd7d391` tested it, and all lost:

| Changes accumulate | p50 / p99, s | Fetches per host |
|---|--:|--:|
| Any block that two boots read within a second joins the shared profile, and only the furthest hosts read deep | 37.7 / 42.5 | 35,100 |
| Other hosts wait for the profile instead of missing together | 35.9 / 37.0 | 27,000 |
| Twice the readahead depth | 34.5 / 38.4 | 28,900 |

Among 2,000 boots, two probably often read the same private file together, and every host then fetches it. Striping a block over
several nodes was not built.

## Slow machines

Cold `long-tail`, its first 500 desktops, at `fd7d391`. Every boot ended, no block was read twice, and the background p99 was at most 12.1 ms.

| Fault | p50 / p99, s | Array utilization while reads stalled |
|---|--:|--:|
| None | 33.2 / 44.3 | 79% |
| 15 to 25 ms of delay on one host | 32.2 / 43.3 | 80% |
| That on 15 hosts | 39.0 / 49.9 | 74% |
| Six busy loops for 30 s on one host | 32.0 / 43.4 | 80% |
| That on 15 hosts | 34.2 / 45.9 | 78% |

Killing and restarting all 300 daemons 8 s into the first 500 `recorded` boots gave 17.9 / 35.4 s. The longest read took 1.3 s, and 121
blocks were read twice.
