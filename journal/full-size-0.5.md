# Where the time goes with the load plan

**The cold storm's p99 has not improved.** It was 36.6 s in the last series, against a target of 20 s, and that build's first boots were slower than 0.4.0's. An earlier build's were faster.
Alternated runs later showed that [the machines were the cause](first-boots.md#there-was-no-regression). [The next series](full-size-paced.md) has newer figures.

## The questions for 150 machines

1. The load plan, per-owner transfers and a thread per desktop had run only on one machine and in the simulation, which has no steal time and gives large transfers no discount.
   At full size, with vhost-user: how far are the cold storm and the herd from the limit, which wait is the largest, and do transfers reach their intended size?
2. The flush journal, the shared catalog check and larger rounds came after that series. What is the p99 of the whole cold storm, do the prepared targets hold, and
   have the cold herd and `campus` become faster or slower than with 0.4.0 on the same machines?

Both need 150 hosts, because transfer size, the herd's lockstep and the slowest machines depend on that number.

## Method

`scripts/site_storm` ran each series on its own set of 150 virtual machines with 2 vCPUs, and five array machines, over vhost-user. **Each row is one run**, in the order listed.
Agents had `--memory 3GiB --disk 2560MiB`, and nodes `--memory 2GiB --disk 1536MiB`. Every byte was checked; none was wrong, and no request failed.
The *limit* is the same replay from a local file, with one `fdatasync` per flush. It moves no byte between hosts, so it is a lower bound for a cold run.
*Early* is the p50 of the boots of the first 5 s, and *Steal* the mean cores lost per host. A boot that had not ended at its step's timeout counts with its time until then.

## How long it took

| Series 1, `a2222bd` | Mean | p50 | p90 | p99 | Early | Steal | CPU s per boot | Fetched / needed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `recorded`, first 60 s: limit | 12.1 | 11.4 | 13.9 | 23.2 | 11.5 | 0.10 | 0.97 | |
| Cold | 14.4 | 13.0 | 19.9 | 29.1 | 20.7 | 0.15 | 3.31 | 1.25 |
| Control | 13.2 | 12.3 | 15.9 | 27.0 | 12.6 | 0.14 | 1.50 | 0.02 |
| Cold, 0.4.0 | 15.7 | 14.0 | 22.3 | 31.4 | 23.9 | 0.20 | 3.98 | 1.31 |
| Herd: limit | 14.0 | 13.2 | 17.6 | 21.9 | | 0.13 | 0.75 | |
| Cold | 36.7 | 35.3 | 43.1 | 54.4 | | 0.18 | 3.04 | 1.48 |
| Control | 15.7 | 14.3 | 22.6 | 29.9 | | 0.14 | 1.09 | 0.03 |
| `recorded`, first 30 s, profiled | 14.3 | 13.3 | 17.8 | 25.2 | 15.1 | 0.17 | 3.86 | 1.04 |
| `campus`, first 30 s, cold | 29.0 | 28.5 | 40.0 | 50.7 | 39.6 | 0.22 | 7.94 | 1.29 |

| Series 2, `9eb124b` | Mean | p50 | p90 | p99 | Early | Steal | CPU s per boot | Fetched / needed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `recorded`, first 60 s: limit | 12.5 | 11.8 | 15.2 | 20.8 | 11.9 | 0.15 | 1.14 | |
| **Cold, all 240 s** (2 boots unfinished) | 14.8 | 12.8 | 21.1 | **36.6** | 33.5 | 0.20 | 2.21 | 1.33 |
| Its first 60 s | 18.3 | 14.6 | 30.7 | 42.2 | | | | |
| Its other 180 s | 13.6 | 12.5 | 17.2 | 28.0 | | | | |
| Cold, first 60 s, 0.4.0 | 16.7 | 14.7 | 24.6 | 33.6 | 26.5 | 0.22 | 4.23 | 1.28 |
| Herd: limit (34 unfinished at 25 s, so its p99 is too low) | 14.9 | 13.6 | 19.8 | 25.0 | | 0.21 | 0.83 | |
| Cold (3 unfinished) | 45.2 | 44.1 | 47.9 | 57.7 | | 0.24 | 3.32 | 1.44 |
| Control (10 unfinished) | 15.8 | 14.5 | 21.2 | 28.1 | | 0.17 | 1.12 | 0.03 |
| Cold, 0.4.0 | 41.7 | 40.1 | 46.7 | 62.8 | | 0.24 | 3.41 | 1.37 |
| `campus`, first 20 s, cold | 27.5 | 27.1 | 34.7 | 38.2 | 34.2 | 0.19 | 9.78 | 1.33 |
| The same, 0.4.0 | 33.1 | 33.1 | 40.6 | 46.4 | 39.9 | 0.27 | 11.13 | 1.40 |
| `recorded`, first 60 s, prepared | 14.6 | 13.2 | 19.9 | 27.2 | 14.8 | 0.29 | 2.41 | 0.27 |

The prepared storm read no image block from the array. In series 2, the cold `recorded` storm read 20 blocks twice and the cold herd 19, against 3 and 0 with 0.4.0.
Opening a disk in a cold herd took 0.18 s on average, against 0.49 s.

## The whole cold storm, series 2

### Phases

Seconds until half of the hosts, 90% and the last had finished. The first four rows count from the power-on of each host's first boot.

| Phase | Storm |
|---|--:|
| Open the disk | 0.06 / 0.09 / 0.54 |
| A third of the requests | 3.43 / 10.22 / 22.60 |
| Two thirds | 15.33 / 27.29 / 41.24 |
| All requests | 28.50 / 40.35 / 59.68 |
| The host's last boot, from the storm's start | 249.86 / 256.21 / 270.32 |
| One read, p50 / p99, ms | 0.057 / 2.425 |
| One write, p50 / p99, ms | 0.094 / 2.359 |
| One flush, p50 / p99, ms | 0.819 / 13.894 |
| One timer's lag, p50 / p99, ms | 0.038 / 2.359 |

### What the machines did

Means per machine, until 90% of the hosts had finished. CPU time is in percent of one core. *Other* is all other busy time, such as the network's.

| Run | Agent | Node | Replay | Other | Steal | Idle | Disk busy, % | Received, MB/s | Sent | Disk read | Disk written |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Storm | 14 | 2 | 12 | 8 | 20 | 147 | 5 | 4.1 | 4.0 | 0.0 | 9.8 |
| Its seconds 0 to 5 | 7 | 7 | 3 | 20 | 18 | 148 | 3 | 9.6 | 8.2 | 0.1 | 3.1 |
| Its seconds 5 to 10 | 13 | 7 | 5 | 26 | 26 | 125 | 5 | 13.9 | 13.3 | 0.1 | 17.7 |
| Its seconds 10 to 20 | 21 | 9 | 8 | 33 | 27 | 102 | 5 | 21.4 | 20.9 | 0.0 | 7.9 |
| Its seconds 20 to 40 | 27 | 9 | 11 | 34 | 21 | 97 | 7 | 23.4 | 22.7 | 0.1 | 12.7 |
| Its seconds 40 to 80 | 15 | 2 | 13 | 8 | 21 | 144 | 5 | 5.0 | 5.0 | 0.0 | 10.1 |
| Its seconds 80 to 160 | 12 | 1 | 13 | 2 | 18 | 157 | 4 | 0.3 | 0.3 | 0.0 | 9.4 |
| Its seconds 160 to 257 | 12 | 0 | 12 | 2 | 20 | 156 | 4 | 0.0 | 0.0 | 0.0 | 9.5 |

Storm: a host fetched 27841 blocks and needed 20906, a ratio of 1.33; the highest machine's was 1.66.

### What a boot waited for

Mean seconds on its critical path, besides think time. *Timer lag* is the wait for a core after think time.

| Run | Open | Reads under 2 ms | Reads over 2 ms | Writes | Flushes | Timer lag |
|---|--:|--:|--:|--:|--:|--:|
| Storm | 0.05 | 1.09 | 1.26 | 0.47 | 0.49 | 1.45 |
| Its boots of the first 5 s | 0.08 | 1.49 | 17.25 | 0.61 | 0.80 | 2.42 |
| Its slowest 1% | 0.20 | 1.64 | 19.32 | 1.40 | 2.56 | 6.35 |

### Why the last ones were last

The slowest 1% (boots: 60, hosts: 37); a slower machine: 22; more work: 7; waiting for others: 31.
A row has a host's slowest boot, and the host's load meanwhile.

| Host | Boots in the 1% | Power-on, s | Boot time, s | Concurrent boots | Steal, cores | Idle, cores | Reads over 2 ms, s | Cause |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 92 | 7 | 9.3 | 61.31 | 7.4 | 1.26 | 0.15 | 18.77 | a slower machine |
| 69 | 6 | 0.4 | 59.68 | 7.0 | 1.42 | 0.13 | 22.01 | a slower machine |
| 42 | 4 | 219.1 | 47.03 | 3.8 | 1.45 | 0.31 | 5.44 | a slower machine |
| 32 | 2 | 1.2 | 45.08 | 3.7 | 0.06 | 1.07 | 30.29 | waiting for others |
| 1 | 1 | 1.7 | 44.96 | 1.8 | 0.02 | 1.26 | 31.47 | waiting for others |
| 135 | 2 | 2.9 | 44.60 | 3.1 | 0.20 | 1.00 | 27.11 | waiting for others |
| 31 | 1 | 8.1 | 44.41 | 6.0 | 0.78 | 0.42 | 19.77 | a slower machine |
| 76 | 2 | 7.3 | 43.06 | 2.9 | 1.22 | 0.29 | 10.29 | a slower machine |
| Mean of all boots | | | | 3.4 | 0.20 | 1.39 | | |

## The cold storm's first 60 s, series 1

### Phases

Seconds until half of the hosts, 90% and the last had finished. The first four rows count from the power-on of each host's first boot.

| Phase | Storm | Limit |
|---|--:|--:|
| Open the disk | 0.07 / 0.12 / 0.21 | 0.00 / 0.00 / 0.00 |
| A third of the requests | 2.28 / 5.09 / 7.27 | 1.18 / 2.61 / 3.75 |
| Two thirds | 7.45 / 14.11 / 18.53 | 4.23 / 5.64 / 8.39 |
| All requests | 17.78 / 24.67 / 32.21 | 11.40 / 13.82 / 21.59 |
| The host's last boot, from the storm's start | 68.64 / 72.81 / 83.77 | 67.59 / 71.06 / 83.67 |
| One read, p50 / p99, ms | 0.052 / 2.228 | 0.008 / 0.102 |
| One write, p50 / p99, ms | 0.070 / 2.294 | 0.016 / 0.418 |
| One flush, p50 / p99, ms | 1.180 / 16.253 | 1.507 / 18.874 |
| One timer's lag, p50 / p99, ms | 0.039 / 1.835 | 0.038 / 1.409 |

### What the machines did

Means per machine, until 90% of the hosts had finished. CPU time is in percent of one core. *Other* is all other busy time, such as the network's.

| Run | Agent | Node | Replay | Other | Steal | Idle | Disk busy, % | Received, MB/s | Sent | Disk read | Disk written |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Storm | 16 | 5 | 9 | 20 | 15 | 137 | 6 | 13.8 | 13.3 | 0.0 | 7.9 |
| Its seconds 0 to 5 | 8 | 8 | 3 | 24 | 13 | 146 | 4 | 12.6 | 10.6 | 0.1 | 2.6 |
| Its seconds 5 to 10 | 20 | 11 | 6 | 41 | 17 | 105 | 4 | 30.7 | 29.5 | 0.1 | 4.0 |
| Its seconds 10 to 20 | 23 | 10 | 9 | 40 | 17 | 101 | 7 | 30.8 | 29.7 | 0.1 | 6.9 |
| Its seconds 20 to 40 | 17 | 5 | 11 | 20 | 16 | 133 | 7 | 14.6 | 14.4 | 0.0 | 9.8 |
| Its seconds 40 to 73 | 12 | 2 | 10 | 7 | 14 | 158 | 6 | 4.2 | 4.1 | 0.0 | 8.5 |
| Limit | 0 | 0 | 11 | 4 | 10 | 177 | 7 | 0.0 | 0.0 | 0.8 | 7.3 |

Storm: a host fetched 25552 blocks and needed 20489, a ratio of 1.25; the highest machine's was 1.71.

### What a boot waited for

Mean seconds on its critical path, besides think time. *Timer lag* is the wait for a core after think time.

| Run | Open | Reads under 2 ms | Reads over 2 ms | Writes | Flushes | Timer lag |
|---|--:|--:|--:|--:|--:|--:|
| Storm | 0.08 | 1.04 | 0.91 | 0.41 | 0.61 | 1.35 |
| Its boots of the first 5 s | 0.08 | 1.36 | 5.38 | 0.47 | 0.72 | 1.93 |
| Its slowest 1% | 0.13 | 1.77 | 5.47 | 1.94 | 5.57 | 7.68 |
| Limit | 0.00 | 0.18 | 0.03 | 0.12 | 0.73 | 1.01 |

### Why the last ones were last

The slowest 1% (boots: 16, hosts: 7); a slower machine: 14; waiting for others: 2.
A row has a host's slowest boot, and the host's load meanwhile.

| Host | Boots in the 1% | Power-on, s | Boot time, s | Concurrent boots | Steal, cores | Idle, cores | Reads over 2 ms, s | Cause |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 5 | 7.9 | 40.61 | 5.9 | 1.06 | 0.24 | 7.49 | a slower machine |
| 121 | 6 | 36.0 | 35.85 | 5.7 | 1.17 | 0.36 | 3.65 | a slower machine |
| 117 | 1 | 2.4 | 31.65 | 5.2 | 1.00 | 0.36 | 8.56 | a slower machine |
| 1 | 1 | 1.7 | 30.39 | 1.2 | 0.22 | 1.09 | 12.96 | waiting for others |
| 68 | 1 | 52.4 | 29.42 | 2.7 | 0.90 | 0.73 | 4.39 | a slower machine |
| 32 | 1 | 1.2 | 29.36 | 3.4 | 0.15 | 0.84 | 12.56 | waiting for others |
| 102 | 1 | 33.3 | 29.10 | 4.0 | 1.01 | 0.54 | 3.54 | a slower machine |
| Mean of all boots | | | | 3.2 | 0.15 | 1.31 | | |

## Conclusions

1. **The first boots became slower between the two builds, or the machines changed; the cause is not isolated.** They waited 5.4 s for slow reads in series 1 (0.4.0: 7.5 s), and 17.3 s in
   series 2 (10.7 s). The very first boots, which write the plan, were as slow as the others, and most had little timer lag, so the cause is not their own hosts. Two explanations fit:
   - Since `ee0e19c` and `bf04e9a`, few hosts behind a writer read deep, where 0.4.0 has a deep reader on every host. Hosts fetched 4,490 readahead blocks against 6,220.
     The [simulation](load-plan.md) is slower than 0.4.0 too, and the cold herd's p50 is 4 s worse.
   - Some nodes were starved during that run. An agent saw 1.4 node failures in 270 s, against 0.5 in the 100 s of 0.4.0's run.

   Alternate `a2222bd`, the current build and 0.4.0 on one set of machines before changing anything else.
2. **A cold boot waits for round trips, not for the array.** A demand fetch takes about 10 to 15 ms on these machines in a storm. In the cold herds, reads over 2 ms are 18 to 26 s of a boot, and the array was 25% busy in series 1.
   Hedging is not built, because a block has only one holder.
3. **Transfers are much smaller than intended:** 2.5 blocks in the cold storm, 1.4 in the herd, and 3.1 with a profile, instead of 8 or more. Hosts near a plan's end have no lead, and each branch starts with small rounds.
   Larger rounds (`25820f1`) changed that only from 2.4. By [the costs](bulk-delivery.md), that is about half of the possible gain.
4. **The slowest machines set every p99.** The limit's own p99 is 21 to 23 s here, and the slowest 1% of the control and of the prepared storm all ran on slower machines.
5. **A hit costs 56 µs where the limit's costs 8,** which is 1 s per boot. The control's mean is 1.1 s over the limit's (target: 0.5 s). The prepared storm's is 2.1 s over, with twice the steal time of its limit.
6. **A stored profile gains more than any change here:** early boots take 15.1 s instead of 20.7 s.
