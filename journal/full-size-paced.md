# Where the time goes with paced readahead

**The cold storm's p99 was 33.4 s, against 35.5 s for release 0.4.0 and a limit of 27.8 s on the same machines.** The target is the limit's + 3 s there. These machines lost more
time to other tenants than any earlier set, so compare rows with each other, and not with [earlier series](full-size-0.5.md).

## The question for 150 machines

After [paced readahead](first-boots.md), [cheaper hits](hit-path.md) and [flushes](write-path.md), and a new rule for slow nodes: how far is the whole cold storm from its limit and from 0.4.0,
and which targets hold in the other workloads? The slowest machines set every p99, so it needs all 150.

## Method

As [before](full-size-0.5.md#method), at commit `7dcb587` over vhost-user, on the fourth set of machines of [the first boots](first-boots.md). **Each row is one run**, in the order listed.
Every byte was checked; none was wrong, and no request failed. A boot that had not ended at its step's timeout counts with its time until then, so a p99 marked *over* is too low.
`3e42096` came later: it narrows a writer's readahead while few hosts follow it, and did not run on separate machines.

## How long it took

| Boot time, s | Mean | p50 | p90 | p99 | Early | Unfinished | Steal | CPU s per boot | Fetched / needed | Read twice |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| **`recorded`, cold, all 240 s** | 14.9 | 12.8 | 21.6 | **33.4** | 28.8 | 0 | 0.27 | 2.33 | 1.40 | 5 |
| Its first 60 s | 17.7 | 15.2 | 27.0 | 41.7 | | | | | | |
| Its other 180 s | 14.0 | 12.4 | 19.3 | 29.2 | | | | | | |
| **Limit, all 240 s** | 13.0 | 11.7 | 16.7 | **27.8** | 11.7 | 4 | 0.21 | 1.15 | | |
| Its first 60 s | 12.6 | 11.7 | 15.8 | 23.6 | | | | | | |
| Its other 180 s | 13.1 | 11.8 | 17.2 | 28.0 | | | | | | |
| **Release 0.4.0, cold, all 240 s** | 15.9 | 13.8 | 23.5 | **35.5** | 30.2 | 4 | 0.29 | 2.65 | 1.46 | 10 |
| Its first 60 s | 18.7 | 16.1 | 28.8 | 39.7 | | | | | | |
| Its other 180 s | 15.0 | 13.4 | 20.4 | 33.1 | | | | | | |
| Herd, limit | 15.4 | 14.4 | 19.7 | 29.5 | | 16 | 0.30 | 0.84 | | |
| Herd, cold | 43.0 | 41.4 | 50.9 | Over 58 | | 43 | 0.29 | 3.52 | 1.42 | 31 |
| Herd, control | 17.3 | 15.6 | 24.7 | Over 34 | | 32 | 0.31 | 1.20 | 0.02 | 0 |
| `recorded`, first 60 s, cold again | 15.5 | 13.7 | 22.7 | 30.7 | 22.4 | 0 | 0.27 | 3.84 | 1.36 | 0 |
| Its control | 14.0 | 12.2 | 20.1 | 30.3 | 12.0 | 9 | 0.24 | 1.73 | 0.02 | 0 |
| `recorded`, first 20 s, profiled | 14.8 | 13.8 | 19.0 | 29.6 | 14.6 | 1 | 0.21 | 4.76 | 1.05 | 0 |
| `campus`, first 40 s, cold | 25.9 | 24.8 | 35.8 | Over 50 | 36.3 | 13 | 0.28 | 7.70 | 1.33 | 0 |
| `long-tail`, first 30 s, cold | 45.4 | 44.6 | 57.2 | Over 74 | 55.0 | 20 | 0.29 | 11.15 | 1.42 | 76 |
| `recorded`, first 60 s, prepared | 14.1 | 12.4 | 19.9 | 31.6 | 12.5 | 1 | 0.25 | 2.20 | 0.28 | 0 |

- **Opening a disk in a cold herd** took 0.17 s on average. With [the lease](power-on.md), which `cluster init --outage-boots=false` turned on, it took 0.04 s in a run that ended after 4 s.
- The whole cold storm read the array 2.9 times its floor for images, and 2.6 times more for the boots' catalog checks; 0.4.0 had 2.7 and 2.6. The prepared storm read one image block.
- In `long-tail`, the array was 66% busy while reads stalled, and its other user's p99 was 47 ms. In every other row that p99 was at most 16.3 ms. The longest request took 2.9 s.
- Planned transfers had 2.8 blocks in the cold storm, 4.3 with a profile, 1.5 in the cold herd and 1.2 in the prepared storm.

## The whole cold storm

### Phases

Seconds until half of the hosts, 90% and the last had finished. The first four rows count from the power-on of each host's first boot.

| Phase | Storm | Limit |
|---|--:|--:|
| Open the disk | 0.07 / 0.15 / 0.29 | 0.00 / 0.00 / 0.02 |
| A third of the requests | 3.16 / 7.35 / 23.68 | 1.24 / 3.05 / 4.47 |
| Two thirds | 12.99 / 20.59 / 61.38 | 4.39 / 6.95 / 12.90 |
| All requests | 24.94 / 34.63 / 88.52 | 11.59 / 16.59 / 29.53 |
| The host's last boot, from the storm's start | 249.88 / 256.58 / 267.94 | 248.80 / 252.14 / 264.66 |
| One read, p50 / p99, ms | 0.037 / 2.425 | 0.010 / 0.184 |
| One write, p50 / p99, ms | 0.076 / 2.753 | 0.013 / 0.418 |
| One flush, p50 / p99, ms | 0.770 / 19.923 | 1.311 / 29.360 |
| One timer's lag, p50 / p99, ms | 0.040 / 3.015 | 0.038 / 2.753 |

### What the machines did

Means per machine, until 90% of the hosts had finished. CPU time is in percent of one core. *Other* is all other busy time, such as the network's.

| Run | Agent | Node | Replay | Other | Steal | Idle | Disk busy, % | Received, MB/s | Sent | Disk read | Disk written |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Storm | 14 | 2 | 12 | 9 | 27 | 139 | 6 | 4.3 | 4.2 | 0.0 | 7.3 |
| Its seconds 0 to 5 | 7 | 7 | 2 | 20 | 23 | 143 | 4 | 9.1 | 7.8 | 0.1 | 1.8 |
| Its seconds 5 to 10 | 19 | 14 | 5 | 38 | 28 | 97 | 8 | 24.8 | 22.7 | 0.2 | 22.4 |
| Its seconds 10 to 20 | 26 | 13 | 8 | 41 | 33 | 80 | 7 | 28.0 | 27.4 | 0.1 | 7.7 |
| Its seconds 20 to 40 | 27 | 11 | 12 | 31 | 39 | 82 | 11 | 21.8 | 21.3 | 0.1 | 9.6 |
| Its seconds 40 to 80 | 14 | 2 | 12 | 8 | 25 | 142 | 6 | 4.3 | 4.3 | 0.0 | 7.1 |
| Its seconds 80 to 160 | 12 | 1 | 12 | 4 | 26 | 149 | 5 | 0.3 | 0.3 | 0.0 | 6.6 |
| Its seconds 160 to 257 | 11 | 0 | 12 | 4 | 25 | 150 | 5 | 0.0 | 0.0 | 0.0 | 6.9 |
| Limit | 0 | 0 | 13 | 6 | 21 | 164 | 9 | 0.0 | 0.0 | 1.1 | 6.6 |

Storm: a host fetched 29280 blocks and needed 20906, a ratio of 1.40; the highest machine's was 2.29.

### What a boot waited for

Mean seconds on its critical path, besides think time. *Timer lag* is the wait for a core after think time.

| Run | Open | Reads under 2 ms | Reads over 2 ms | Writes | Flushes | Timer lag |
|---|--:|--:|--:|--:|--:|--:|
| Storm | 0.07 | 0.90 | 1.02 | 0.44 | 0.59 | 1.90 |
| Its boots of the first 5 s | 0.09 | 1.36 | 13.44 | 0.75 | 1.04 | 3.05 |
| Its slowest 1% | 0.26 | 1.60 | 14.50 | 2.56 | 5.06 | 9.40 |
| Limit | 0.00 | 0.25 | 0.04 | 0.12 | 0.92 | 1.64 |

### Why the last ones were last

The slowest 1% (boots: 60, hosts: 27); a slower machine: 42; more work: 3; waiting for others: 15.
A row has a host's slowest boot, and the host's load meanwhile.

| Host | Boots in the 1% | Power-on, s | Boot time, s | Concurrent boots | Steal, cores | Idle, cores | Reads over 2 ms, s | Cause |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 126 | 21 | 1.0 | 88.52 | 10.6 | 1.33 | 0.08 | 39.75 | a slower machine |
| 73 | 4 | 5.1 | 43.90 | 4.3 | 1.31 | 0.22 | 10.21 | a slower machine |
| 121 | 1 | 5.1 | 43.56 | 4.7 | 0.66 | 0.25 | 10.42 | a slower machine |
| 47 | 4 | 131.8 | 40.57 | 4.0 | 1.28 | 0.37 | 6.30 | a slower machine |
| 71 | 1 | 2.5 | 40.55 | 4.5 | 1.30 | 0.27 | 12.05 | a slower machine |
| 104 | 1 | 0.3 | 38.20 | 3.9 | 0.92 | 0.37 | 13.97 | a slower machine |
| 32 | 2 | 1.2 | 37.27 | 3.9 | 0.17 | 0.65 | 18.12 | waiting for others |
| 1 | 1 | 1.7 | 37.10 | 1.5 | 0.16 | 0.92 | 20.60 | waiting for others |
| Mean of all boots | | | | 3.4 | 0.28 | 1.31 | | |

## Conclusions

1. **After the first minute, the storm is at its limit's p99 + 1.2 s,** where 0.4.0 is at + 5.1 s. Its mean is + 0.9 s against + 1.9 s, and the median read takes 37 µs against 76.
2. **The first minute is the miss, and the machines decide it.** The same build had a p99 of 41.7 s there, and 30.7 s eighteen minutes later. Its early boots took 28.8 and 22.4 s.
   No difference between builds under 5 s shows in one run on such machines.
3. **A starved host cannot fetch.** One host that lost 1.3 of its 2 cores had 21 of the 60 slowest boots, and waited 40 s for reads. It must still receive 1.4 GB.
   Fetching less would help it most: the ratio of 1.40 is above its target, and part of that is the leaders' wide readahead.
4. **The prepared storm equals the control** (14.1 and 14.0 s), so its remaining 1.5 s over the limit's mean is the cost of hits and writes, not of loading. The slowest 1% of both ran on four slower machines.
5. **`long-tail` waits for reads for 29 s per boot, while a third of the array is idle.** The simulation keeps it 93% busy. Why real nodes admit less is not known; steal time that they take for the array's queue would explain it.
6. **Healthy storms still read blocks twice,** each time with failovers.
