# Release 0.5.0 at full size

## The questions for separate machines

One machine has no round trip, no tunnel and no steal time, and cannot run 6,000 boots in 240 s.

| Machines | Question | Why that many |
|---|---|---|
| Set A: 150 hosts | What is the whole cold storm's p99, beside release 0.4.0 and the limit, in three alternated runs each? | It is the main job. No earlier series repeated it, and one slow machine can set a p99 |
| Set B: 150 hosts | What did the last changes of the miss path gain? Where does the release stand in the other workloads and states? What does a first boot take without a storm around it? | The number of owners sets the size of a transfer, and the herd's rules start at 100 hosts |
| Set B again | Several cold herds stalled on one starved node, and the only herd of 0.4.0 did not. Is that a regression? | It needs the same machines |
| Set C: 40 hosts with 8 vCPUs | Does `dense` still collapse with the default memory? | The collapse began with single-block transfers from 30 owners, which one host cannot show |

## Result

**The cold storm's p99 is 22.3 s, against 25.2 s for release 0.4.0, a limit of 17.9 s and a target of 20.9 s** (the limit's + 3 s). These are medians of three alternated runs.
**A cold herd is no faster than with 0.4.0, and in two of four runs it was slower,** because one starved node stalled it. No run had a wrong byte or a failed request.

## Method

As in [the last table](faults-at-full-size.md#method), over vhost-user, at commit `2789ac0`. The three sets ran at the same time on different machines. *Before* is `e8ad6ed`, which lacks
[the cheaper wake-ups](miss-costs.md), the shorter lease and the rules for a thrashing cache. The array also counted 4 KiB health probes as repeated reads. The tiered peer ran [only on one machine](one-machine-0.5.md).
Set C is in [the dense site's entry](dense-site.md#with-fewer-fetches-while-the-cache-thrashes).

## The whole cold storm

| Each run, in s | 0.5.0 | 0.4.0 | Limit |
|---|--:|--:|--:|
| Mean | 12.7, 12.7, 12.8 | 13.5, 13.5, 13.8 | 11.8, 11.7, 11.8 |
| p50 | 12.2, 12.1, 12.1 | 12.8, 12.9, 12.9 | 11.5, 11.4, 11.5 |
| p90 | 14.7, 14.8, 15.0 | 15.7, 15.8, 16.8 | 12.7, 12.6, 12.8 |
| **p99** | **22.2, 22.3, 24.9** | 25.2, 24.0, 26.7 | 18.6, 16.8, 17.9 |
| p50 of the boots of the first 5 s | 19.8, 20.4, 20.4 | 21.5, 21.4, 22.8 | 11.4, 11.3, 11.4 |
| Boots over 20 s, of 6,000 | 124, 120, 213 | 230, 194, 329 | 40, 29, 27 |
| Of those, powered on after second 20 | 33, 24, 103 | 97, 43, 152 | 39, 28, 24 |
| CPU s per boot | 2.26, 2.18, 2.20 | 2.61, 2.60, 2.69 | 0.84, 0.84, 0.86 |
| Blocks fetched / needed | 1.31, 1.31, 1.31 | 1.38, 1.40, 1.44 | |
| Array reads / floor | 3.3, 3.3, 3.3 | 5.1, 5.2, 5.1 | |
| Background p99, ms | 2.9, 6.0, 2.2 | 4.9, 2.5, 2.0 | |
| Steal, cores | 0.03, 0.04, 0.05 | 0.04, 0.04, 0.06 | 0.02, 0.02, 0.03 |

No block was read twice. One boot of 0.4.0's first run had not ended 30 s after the last power-on. The next tables are of 0.5.0's second run, and the limit's first.

| Phase: half of the hosts / 90% / the last, s | Storm | Limit |
|---|--:|--:|
| Open the disk | 0.02 / 0.05 / 0.25 | 0 |
| A third of the first boot's requests | 2.5 / 5.0 / 8.3 | 1.2 / 2.5 / 3.8 |
| Two thirds | 7.8 / 13.7 / 18.3 | 4.2 / 5.4 / 8.0 |
| All | 17.7 / 24.2 / 32.2 | 11.4 / 12.3 / 19.7 |
| The host's last boot, from the storm's start | 249 / 252 / 256 | 248 / 251 / 257 |
| One read, p50 / p99, ms | 0.038 / 0.72 | 0.010 / 0.12 |
| One write | 0.082 / 1.0 | 0.016 / 0.54 |
| One flush | 0.80 / 8.9 | 1.4 / 12.8 |

| Percent of one core, of 200 | Agent | Node | Replay | Other | Steal | Idle | Disk busy, % | Received, MB/s | Packets received/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Storm | 14 | 2 | 12 | 8 | 4 | 163 | 4 | 4.1 | 309 |
| Its seconds 10 to 20 | 31 | 14 | 11 | 50 | 10 | 84 | 6 | 32.5 | 2,160 |
| Its seconds 160 to 252 | 12 | 0 | 12 | 2 | 4 | 173 | 4 | 0 | 83 |
| Limit | 0 | 0 | 14 | 0 | 2 | 184 | 7 | 0 | 8 |

| Mean waits, s | Open | Reads under 2 ms | Reads over 2 ms | Writes | Flushes | Timer lag |
|---|--:|--:|--:|--:|--:|--:|
| Storm | 0.03 | 0.80 | 0.23 | 0.30 | 0.41 | 0.92 |
| Its boots of the first 5 s | 0.03 | 1.43 | 5.13 | 0.55 | 0.63 | 2.01 |
| Its slowest 1% | 0.06 | 1.90 | 6.50 | 1.15 | 1.59 | 3.70 |
| Limit | 0 | 0.23 | 0.01 | 0.15 | 0.62 | 0.76 |

**Why the last ones were last:** waiting for a plan's writer for 26 of 60, a slower machine for 25, and more work for 5. Above its last 90 s, the storm took 25 CPU s per host for 1.8 GB of blocks, or 14 s per GB.

## The last changes gained nothing in boot time

| Set B, each run | 0.5.0 | Before | 0.4.0 |
|---|--:|--:|--:|
| `recorded`, first 12 s: p50 of the first 5 s | 19.4, 19.3, 19.1 | 19.7, 19.1, 19.0 | |
| Its p99 | 25.6, 25.1, 24.8 | 27.3, 25.3, 24.4 | |
| Cold herd, p50 | 38.3, **44.6, 50.1**, 40.1 | 39.7, **60.1**, 38.5 | 38.3, 38.7, 39.4 |
| Its p99 | 55.4, 52.6, 63.0, 53.4 | 62.7, over 69, 55.7 | 62.3, 56.8, 58.4 |
| Its slowest request | 1.6, **6.1, 4.4**, 1.6 | 0.9, **4.4**, 1.3 | 1.0, 0.9, 0.8 |
| Its blocks read twice | 1, 140, 425, 33 | 0, 597, 0 | 0, 0, 0 |
| Its blocks fetched / needed | 1.36, 1.34, 1.79, 1.30 | 1.36, 2.07, 1.39 | 1.30, 1.29, 1.35 |
| Its mean open, ms | 17, 19, 20, 28 | 23, 13, 15 | 186, 298, 316 |

## A starved node stalls a herd

**This is a regression against 0.4.0, and it is not fixed.** Three of the seven herds with the new read path had it, and none of 0.4.0's three. In each, one node on a machine with no idle time and 0.15 to 0.6 stolen cores
stopped answering heartbeats, and its own reads of the array timed out. For about 20 s it received 2,400 to 6,700 packets a second, against the mean host's 2,000, and often sent under 4 MB/s.
Every boot needs its blocks, so the whole herd waited.

The same machine served 0.4.0's herd with 35 MB/s. The likely cause is that 150 waiting agents send it heartbeats, promotions and queries, which delay the array's replies further. No trace confirms that.

## The other workloads

One run each on set B. Times are in s, and the limit is that of the same desktops.

| Storm | Mean | p50 | p99 | Limit: mean, p50, p99 | Fetched / needed | Array reads / floor | Background p99, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| `recorded`, first 12 s, profiled | 14.4 | 14.1 | 20.3 | | 1.03 | 1.8 | 5.6 |
| `recorded`, first 12 s, a tenth of the nodes killed at second 8 | 17.5 | 16.5 | 27.3 | | 1.27 | 2.7 | 4.7 |
| `recorded`, cold, only 11 boots | 18.5 | 17.4 | 24.2 | | 1.88 | 2.9 | 4.3 |
| `recorded`, first 60 s, prepared | 12.4 | 12.0 | 20.4 | 11.5, 11.4, 14.2 | 0.23 | 0.19 | 2.4 |
| Its control over NBD | 12.6 | 12.4 | 17.8 | The same | 0.01 | 0.20 | 2.3 |
| `campus`, first 60 s, cold | 20.9 | 19.5 | 37.2 | 11.8, 11.6, 18.3 | 1.28 | 1.4 | 4.3 |
| That, with preloading unfinished | 14.7 | 14.0 | 24.1 | The same | 0.32 | 1.4 | 5.9 |
| `long-tail`, first 20 s, cold | 35.3 | 35.6 | 45.8 | | 1.41 | 1.2 | 14.4 |
| Herd, profiled | 32.3 | 31.0 | Over 55 | 14.5, 13.8, 23.5 | 1.30 | 1.1 | 11.3 |
| Herd, control | 16.2 | 15.0 | 32.3 | The same | 0.05 | 0.01 | 4.5 |
| `write-heavy`, cold | 46.9 | 44.3 | Over 75 | 19.3, 18.0, 36.4 | 1.38 | 1.2 | 6.0 |
| Its control | 21.2 | 19.6 | 43.2 | The same | 0.04 | 0.01 | 4.6 |

- The profiled boots of the first 5 s had a p50 of 14.7 s.
- The kill raised the p99 1.09 times, and 1,711 blocks were read again. Its slowest request took 0.45 s, against 0.38 to 0.42 s without a fault, so this run cannot check the limit of 100 ms.
- The prepared `recorded` storm read no image block from the array; its reads were the catalog's. `campus` had only 160 s to preload, and `image warm --check` failed, so that row is no prepared storm.
- The profiled herd read 5 blocks twice, and the other rows without a fault none.

## What stands in the way

| Target | The measurement |
|---|---|
| Cold p99 of 20 s, and early boots in 16 s | Eleven cold boots alone on these machines already take 17.4 s at the median, with 5.6 s of dependent misses. The storm adds 2 s to that. A p99 of 20 s allows 60 slower boots; the limit has 27 to 40, and the cold start adds about 95. A stored profile removes the chain: the first 12 s then have a p99 of 20.3 s instead of 25.1 s |
| Prepared mean within 0.5 s of the limit, and p99 within 2 s | Hits and writes cross to another process, which costs 0.5 and 0.2 s per boot, and 2.1 CPU s against 0.8. All 16 slowest boots ran on five starved machines |
| Cold `campus` | A boot of its first minute takes 6.9 CPU s and waits 5.1 s for misses, of which no plan can predict the private tenth |
| Cold and profiled herd | Their boots take 3.8 and 3.4 CPU s, so the mean host needs 25 and 23 s of both its cores |
| A herd's p99 of 20 s | The limit's is 23.5 s, and 36.4 s in `write-heavy`. The control's 20 slowest boots were all on one crowded host |
| `long-tail` | [Its floor alone takes the array 30 s](delivery-costs.md#long-tail) |
| 10.5 CPU s per GB | At the peak, the kernel and the tunnels take 50% of a core, and both daemons 45%. [Fewer wake-ups](miss-costs.md) changed nothing measurable |
