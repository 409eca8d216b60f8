# The storm and its faults on 150 machines

## The question for 150 machines

With [the narrower readahead](delivery-costs.md), leases and [the new failover policy](failover-policy.md): how far is the whole cold storm from its limit? And what do a tenth of the nodes killed, a tenth slow,
a split and an array pause cost at its peak? A tenth of 150 owners affects every boot, which a smaller site would not show, and the slowest machines set each p99.

## Result

**The cold storm's p99 is 25.9 s, against a limit of 16.7 s and a target of 20 s.** It read no block twice, and the array served 3.2 times the floor. One machine that lost half of its CPU time had 36 of the 60 slowest boots.
No fault caused a wrong byte or a failed request.

## Method

As in [the last table](full-size-paced.md#method), at commit `72ec3b7`, with one machine for the repository and seven for the array. **Each row is one run**, the faults first. Steal time averaged 0.03 to 0.10 cores,
so the figures cannot be compared with that table's, and release 0.4.0 did not run on this set. A boot that had not ended at its step's timeout counts with its time until then.

## The whole cold storm

| Boot time, s | Mean | p50 | p90 | p99 | Early | Unfinished | CPU s per boot | Fetched / needed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `recorded`, cold | 13.2 | 12.3 | 15.9 | **25.9** | 22.5 | 2 | 2.43 | 1.32 |
| Limit | 11.8 | 11.5 | 12.9 | **16.7** | 11.6 | 0 | 1.16 | |

| Phase: half of the hosts / 90% / the last, s | Storm | Limit |
|---|--:|--:|
| Open the disk | 0.04 / 0.05 / 0.12 | 0 |
| A third of the first boot's requests | 2.6 / 5.5 / 7.7 | 1.2 / 2.8 / 3.4 |
| Two thirds | 8.6 / 15.3 / 19.8 | 4.3 / 5.6 / 7.9 |
| All | 19.0 / 26.8 / 38.2 | 11.5 / 12.8 / 28.0 |
| The host's last boot, from the storm's start | 249 / 252 / 266 | 248 / 251 / 256 |
| One read, p50 / p99, ms | 0.038 / 0.97 | 0.011 / 0.14 |
| One write | 0.092 / 1.6 | 0.015 / 0.54 |
| One flush | 0.87 / 12.3 | 1.5 / 12.1 |

| Percent of one core, of 200 | Agent | Node | Replay | Other | Steal | Idle | Disk busy, % | Received, MB/s | Packets received/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Storm | 15 | 2 | 12 | 10 | 5 | 157 | 5 | 4.1 | 400 |
| Its seconds 10 to 20 | 30 | 14 | 10 | 54 | 10 | 80 | 7 | 30.8 | 2,185 |
| Its seconds 80 to 160 | 13 | 1 | 12 | 4 | 5 | 167 | 5 | 0.2 | 175 |
| Limit | 0 | 0 | 14 | 5 | 3 | 180 | 7 | 0 | 157 |

| Mean waits, s | Open | Reads under 2 ms | Reads over 2 ms | Writes | Flushes | Timer lag |
|---|--:|--:|--:|--:|--:|--:|
| Storm | 0.03 | 0.85 | 0.34 | 0.40 | 0.48 | 1.05 |
| Its boots of the first 5 s | 0.04 | 1.52 | 6.50 | 0.61 | 0.67 | 2.20 |
| Its slowest 1% | 0.09 | 1.83 | 6.37 | 2.29 | 4.27 | 5.65 |
| Limit | 0 | 0.25 | 0.01 | 0.14 | 0.63 | 0.78 |

**Why the last ones were last:** a slower machine for 39 of 60, and waiting for a plan's writer for 17. Half of the 130 boots of the first 5 s took over 22.5 s, so the p99 would exceed that without any slow machine.
[Delivery costs](delivery-costs.md#what-stands-in-the-way) has what those boots wait for.

## Faults at the peak

Each fault began at second 8. The `recorded` storms have only their first 20 s, so their p99 is that of 516 early boots.

| Storm | p50, s | p99, s | p99 / that without | Unfinished | Slowest request, s | Blocks read twice | Background p99, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| `recorded` | 16.3 | 28.7 | | 0 | 0.49 | 0 | 5.1 |
| A tenth of the hosts 20 ms slower | 18.0 | 32.6 | **1.14** (target: 1.25) | 0 | 0.35 | 0 | 3.7 |
| Split in half for 15 s | 19.0 | 34.6 | 1.21 | 0 | 1.04 | 34,667 | 6.8 |
| The array paused for 8 s | 24.5 | 38.9 | 1.36 | 0 | 8.60 | 12 | Paused too |
| Herd | 48.4 | Over 58 | | 111 | 4.29 | 459 | 8.4 |
| A tenth of its nodes killed | 59.0 | Over 62 | Unknown; its p50's is 1.22 | 366 | 4.92 | 6,945 | 7.1 |

- **In the split,** each half read the other's blocks once. No agent read the array, and an open took at most 1.9 s. The slowest request just misses its target of 1 s.
- **In the pause,** no agent read the array either, and requests ended within 0.6 s of it. Twelve blocks were read 500 more times, probably as probes.
- **The herd without a fault had a failing machine.** It was the storm's slowest host too: 236 of the 238 logged failures name its node, and its own reads of the array timed out. That accounts for the repeated reads and the slowest requests of both herds,
  as far as the log excerpts show, so the limit of 100 ms after a kill could not be checked. It may also explain why this herd is 6 s slower than [on the previous set](delivery-costs.md#the-variants); a regression is not excluded.
- **A herd's open** takes 24 ms on average, against a target of 100 ms.
