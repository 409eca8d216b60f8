# Measuring release 0.3.0

[performance.md](../docs/performance.md) has the set-ups and the release's own figures. This entry has the comparisons behind them.

## Separate machines

Each cell is one run, as boot p50 / p99 in seconds. The two releases alternated on the same machines, under one `bootcache-bench`.

| Storm on 150 hosts | Machines | 0.2.0 | 0.3.0 |
|---|---|--:|--:|
| Cold `recorded`, the first 500 desktops | A | 19.0 / 34.9 and 23.4 / 40.7 | 19.5 / 36.0 and 20.3 / 35.3 |
| Cold `write-heavy`, the herd alone | A | 84.2 / 97.2; 50 desktops did not finish | 49.7 / 62.7 |
| Its longest request; blocks read twice | A | 35.9 s; 255 | 2.9 s; 26 |
| Its control | A | 19.9 / 42.8 | 19.6 / 32.0 |
| Cold `long-tail`, all 6,000 desktops | C | No desktop finished; 53% steal | 23.2 / 78.8; 25% steal |
| Cold herd | B | 37.9 / 41.6 | 37.5 / 40.6 |
| Its agents' CPU time | B | 2,956 s | 2,534 s |
| Its control | B | 15.3 / 19.4 | 15.2 / 19.6 |

**A healthy storm is no faster than on 0.2.0.** The difference is in `write-heavy`, where no fault was injected: a desktop of 0.2.0 waited
16.8 s in the nodes' array queues although the array was 12% busy, and one of 0.3.0 waited 1.0 s.

**The machines matter more than the release.** On earlier sets, 0.2.0 ran the whole `recorded` storm in 12.3 / 22.7 s and `campus` in
14.0 / 39.9 s, and commit `fd7d391` ran the first 500 `recorded` boots in 14.3 / 25.0 s. Set A's 35.5 s looked like a regression until the first row was run.

**The whole `long-tail` storm on set A** needs 1.86 million blocks, or 124 s of the array's time. The array machines lost about as much time to
steal as they used. On the worst, the array process itself sent 1% of its replies over 24 ms late; the five background clients had p99s of
8, 12, 15, 45 and 101 ms. A node cannot distinguish such delay from a queue, which probably explains why desktops waited 14.6 s in the nodes' queues
while the array was 54% busy. Per-node queue times were not recorded. On set C, 0.2.0 collapsed with 135 s of queue time per desktop, but it also had twice the steal time.
Commit `3dbb225` had a p99 of
[47.3 s](separate-machines.md#the-full-site) on other machines, so a regression since 0.1 is not excluded.

**Preloading has a slow tail.** On set C the nodes lacked 5,333 of `campus`'s 1,966,080 blocks 334 s after the pilot boots, and 4,678 three minutes
later. The storm started then. That rate fits one node that takes its own delay for a busy array, but the node was not identified.

Two runs on set A were discarded, because a mistake in the test's synchronization stopped daemons early: the control of `recorded`, and a first herd with killed nodes.

The tiered peer's herd had its shared cache on an 8-core machine with a local array, and all 150 hosts connected. Its desktops read 243 of 977 GiB in 160 s.

## 1,000 hosts

| Real processes, on different sets of machines | 0.2.0 | 0.3.0 |
|---|--:|--:|
| Cold storm with faults, p50 / p99 | 4.2 / 19.5 s (986 hosts) | 4.4 / 27.6 s |
| Array reads / floor; blocks read twice | 5.5; 559 | 7.0; 501 |
| Healthy after a restart of every daemon | Not within 110 s, at 130,000 connection attempts per second | 9.8 s |
| Idle CPU of the median agent and node | 0.3% and 0.1% of a core | Not recorded |

## One machine

Three alternating runs of each pair, on 32 otherwise idle cores. The first three rows and the last two used different machines.

| Figure | Earlier release | 0.3.0 |
|---|--:|--:|
| The one-machine storm, p99 in s; 0.2.0 | 15.56, 14.43, 14.34 | 14.39, 14.62, 14.15 |
| A herd of 200, p99 in s; 0.2.0 | 21.84, 19.95, 19.76 | 20.49, 20.16, 19.55 |
| Warm host, GiB/s; 0.2.0 | 9.13, 8.10, 9.96 | 9.37, 9.07, 8.80 |
| The one-machine storm, p99 in s; the [baseline](baseline.md) | 29.81, 28.09, 25.44 | 15.06, 15.00, 14.23 |
| Its daemons' CPU s per GiB; the baseline | 5.60, 4.91, 4.11 | 4.73, 4.13, 3.77 |

No difference from 0.2.0 in this table exceeds the variation between runs.
