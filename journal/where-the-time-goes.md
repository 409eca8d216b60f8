# Where the time goes at full size: release 0.4.0

`bootcache-bench` now [prints these tables](time-tables.md) itself.

## The question for 150 machines

Release 0.4.0 has never run on separate machines, and no earlier run measured what those machines allow. One machine cannot
show it: loopback has no round trip, and 150 hosts do not fit its memory. At full size:

1. How far is the p99 boot time from the limit of the same machines, which is the same replay from a local file?
2. How much of the gap is the first boot's chain of misses, the delivery of common blocks to every host, and plain hits and flushes?
3. What can this network deliver, with and without large transfers, and what does that traffic add to a dependent fetch?

The smallest cluster that answers it has the site's 150 hosts, with 2 vCPUs each, and five array machines.

## Method

Commit `220d23f` over NBD, on 150 virtual machines with 2 vCPUs each, whose network runs through tunnels on those vCPUs. An independent
replayer checked every byte of 77.9 million reads in the full storm and 42.6 million in each herd; none was wrong, and none failed.
It has one thread per desktop and, unlike 0.4.0's `bootcache-bench`, does not subtract its own timer lag. **Each row is one run**, all within 25 minutes on the same
machines. Steal time moves between hosts from run to run, so p99 is noisy: resampling the hosts gives 15.7 to 20.1 s for the storm's limit, and 21.1 to 28.6 s for its control.
Without the 15 hosts with the most steal time, they are 13.6 and 17.9 s.

- **Storm:** 6,000 recorded boots in 240 s, other than those of `traces/`, with 10 s of think time. The shorter runs replay its first 60 s, or 1,441 boots.
- **Herd:** 2,000 synthetic boots of one image within 200 ms, with 4 to 46 per host (median 12).
- **The limit** is the same replay without a server: `pread` from a file in the page cache, and one `fdatasync` per flush. It moves no byte between hosts, so it is a lower bound for a cold run.

## How long it took

| Boot time, s | p50 | p90 | p99 | Last | p99 / limit | CPU s per boot |
|---|--:|--:|--:|--:|--:|--:|
| **Storm, cold, all 240 s** | 13.9 | 19.8 | **31.7** | 43.5 | | 3.16 |
| Its first 60 s | 16.3 | 24.0 | 33.9 | 42.6 | 1.8 | |
| 60 s, empty agents, warm nodes, learned profiles | 15.8 | 22.5 | 39.7 | 54.6 | 2.1 | 5.41 |
| 60 s, control: every read is a hit | 13.2 | 16.0 | 25.4 | 46.8 | 1.4 | 2.09 |
| **60 s, limit** | 11.2 | 12.7 | **18.5** | 26.1 | | 0.85 |
| 60 s, no I/O at all | 10.8 | 11.5 | 14.9 | 18.7 | | |
| **Herd, cold** | 34.4 | 41.8 | **61.5** | 62.6 | 3.9 | 3.33 |
| Herd, control | 15.9 | 19.8 | 39.8 | 41.2 | 2.5 | 1.58 |
| **Herd, limit** | 11.2 | 12.7 | **15.9** | 17.1 | | 0.42 |

Three cold boots, each alone on its host and of another image, took 21.5, 27.9 and 37.5 s in an otherwise idle cluster, and lost 0.01, 0.19 and 0.79 cores to steal time.
The cold storm read no block twice; the cold herd read one twice.

## Phases

Cells are seconds until half of the hosts, 90% and the last had finished. The first four rows count from the power-on of each host's first boot.

| Phase | Storm, cold | Its limit | Herd, cold | Its limit |
|---|--:|--:|--:|--:|
| Open the disk | 0.0 / 0.1 / 0.3 | 0 | 0.9 / 1.5 / 3.0 | 0 |
| A third of the requests | 3.8 / 6.5 / 11.7 | 1.9 / 3.2 / 4.2 | 17.2 / 20.5 / 30.0 | 3.8 / 4.6 / 6.8 |
| Two thirds | 11.9 / 18.1 / 28.1 | 6.3 / 8.3 / 10.7 | 26.1 / 33.2 / 50.0 | 7.5 / 8.8 / 11.4 |
| All requests | 20.4 / 29.6 / 40.8 | 11.2 / 12.8 / 18.3 | 33.2 / 40.9 / 62.4 | 11.2 / 12.8 / 16.5 |
| The host's last boot, from the storm's start | 250 / 255 / 279 | | 34.1 / 41.5 / 62.8 | 12.3 / 13.7 / 17.2 |
| One read on the median host, p50 / p99, ms | 0.093 / 1.5 | 0.005 / 0.04 | 0.61 / 27.5 | 0.003 / 0.13 |
| One flush, likewise | 0.86 / 5.9 | 0.49 / 2.5 | 4.6 / 28.9 | 1.0 / 4.0 |

## What the machines did

Means per host, in percent of one core, of 200. *Network* is all other busy time, which is mostly the tunnels and the kernel.

| Until 90% of the hosts had finished | Agent | Node | Replay | Network | Steal | Idle | Received | Disk busy |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Storm, cold | 20 | 3 | 16 | 12 | 12 | 139 | 7 MB/s | 4% |
| Its seconds 10 to 20 | 28 | 13 | 10 | 56 | 15 | 78 | 37 MB/s | 4% |
| Herd, cold | 43 | 14 | 17 | 53 | 24 | 50 | 34 MB/s | 6% |
| Herd, control | 57 | 6 | 35 | 25 | 10 | 67 | 14 MB/s | 6% |

## What a boot waited for

Mean seconds, besides 10 s of think time. *Misses* is the agents' own sum over reads, and overlaps the reads over 2 ms. *Timer lag* is the wait for a core after think time.

| Run | Open | Reads under 2 ms | Reads over 2 ms | Misses | Writes | Flushes | Timer lag |
|---|--:|--:|--:|--:|--:|--:|--:|
| Storm, cold | 0.07 | 1.83 | 0.59 | 0.14 | 0.51 | 0.52 | 1.72 |
| Its first 5 s | 0.05 | 2.47 | 5.88 | 4.80 | 0.82 | 0.76 | 2.67 |
| Its slowest 1% | 0.10 | 3.67 | 7.89 | | 1.76 | 2.09 | 9.44 |
| Empty agents, warm nodes | 0.37 | 2.15 | 0.73 | 0.02 | 0.52 | 0.68 | 2.71 |
| Control | 0.03 | 1.62 | 0.25 | | 0.34 | 0.42 | 1.26 |
| Limit | 0 | 0.11 | 0 | | 0.04 | 0.28 | 1.17 |
| Herd, cold | 2.02 | 2.57 | 16.15 | 16.2 | 1.37 | 0.32 | 3.02 |
| Herd, control | 1.12 | 2.19 | 1.53 | 0 | 0.75 | 0.17 | 1.01 |

## Why the last ones were last

- **Storm: slower machines.** The slowest 60 boots ran on 23 hosts, and lost 0.72 cores to steal time meanwhile, against a mean of 0.12. Half of them
  started after 57 s, so those did not follow a first boot. The limit has such hosts too, but every extra wake-up costs more on them.
- **Herd: more work.** The slowest 1% all ran on the host with 46 desktops. In the control, its cores were 90% busy, and it took 41.2 s; from a local file, 14.5 s.

## What the network allows

All 150 hosts fetch from random peers at once, over plain TCP, without hashing ([wire_limit](../experiments/wire_limit/wire_limit.cc)). CPU time covers sending and receiving. The probe is a dependent fetch of 34 KB,
which is one compressed block; *hedged* asks two peers and takes the first reply.

| Transfer | MB/s, median host | CPU s per GB | Probe mean / p99, ms | Hedged |
|---|--:|--:|--:|--:|
| None | | | 2.9 / 10.6 | 2.4 / 5.4 |
| 34 KB units, 30 MB/s | 30 | 23.3 | 2.7 / 18.3 | 1.9 / 4.8 |
| 1 MiB units, 30 MB/s | 30 | 13.4 | 2.8 / 13.0 | 2.1 / 4.9 |
| 34 KB units, 16 in flight | 80 | 15.3 | 5.5 / 46.8 | 3.0 / 13.6 |
| 1 MiB units, 2 in flight | 122 | 9.2 | 4.7 / 49.7 | 2.6 / 10.1 |
| 256 KiB units, 4 in flight | 123 | 10.3 | | |

## Conclusions

1. **The machines are busy, not waiting for the array.** Misses are 0.14 s of the average cold boot's 5.2 s. Hits, writes and flushes are 2.2 s more than a local file's even in the control.
   The earlier guess, that first boots' misses set the p99, was at most half right: with warm nodes and almost no misses, it was no better.
2. **Delivery costs CPU time that the desktops need.** A host receives 2.4 GB of blocks in its first minute, as 1.5 GB on the wire, for about 32 CPU s, most of it the network's.
   Units of 256 KiB to 1 MiB cost 32 to 42% less per byte, and [better compression](prediction-limits.md#4-bytes-on-the-wire) saves at most a third of the bytes.
3. **The herd fetches about twice what it needs:** 26,900 blocks per host, where a sampled host with 20 desktops needed 13,761. Its control fetched another
   5,200 per host, and no read needed one. The storm wastes little: 42,950 for 40,950.
4. **A lone first boot is far from its model.** Even without steal time it took 21.5 s and had 930 reads over 2 ms, where the [model](prediction-limits.md#1-locality-alone) has 15.1 s and 532 misses. The cause is unknown.
5. **Opening a disk takes 1 to 2 s in a herd,** even with everything cached.
6. **vhost-user has never run at full size.** On one warm host with two cores and a herd of 40, its p50 was 14.5 s (13.6 to 15.0), NBD's 18.0 s (17.7 to 18.9), and a local
   file's 11.7 s (11.3 to 12.7), in three alternated runs of `bootcache-bench`. A [mounted file](file-front-end.md) was expected to beat both, and did not beat vhost-user.
