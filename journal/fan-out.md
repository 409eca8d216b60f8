# Fan-out of a first boot's blocks

This entry describes release 0.1.2. The [prefetch scheduler](prefetch-scheduler.md) has replaced its lag and throttle.

**Every figure here is simulated**, from seed 1 unless noted.

## Problem

On [150 separate machines](separate-machines.md), cold `campus` had a p99 of 42 to 72 s, against a calculated 19 s.
All early boots run at the pace of their image's first boot, the leader.

The hypothesis was a burst. Hosts that have caught up request each new block at the same time, so its owner sends
150 copies, 9.6 MB, and the leader's next miss queues behind them. The simulation could not show that, because small
messages and array traffic bypassed a host's link. Both now share one FIFO queue per direction.

```sh
simulate_storm --scale full --desktops 500 --window 20s --network virtual --jitter 200us --bandwidth 150MiB
```

With this jitter, an idle miss takes about 8 ms (measured: 7.6 ms), and six desktops alone boot within 23.9 s. That is
the limit for any change that only removes queueing.

## Where the time goes

With 1 ms of jitter and 120 MiB/s, release 0.1.0 has a p99 of 45.3 s, without the 3 ms of jitter that had been fitted.
Its leader waits 20.7 s for 991 array misses (21 ms each; a calculated 11 ms when idle), 5.3 s in the nodes' array
queues, and 7.3 s for 436 node hits (17 ms each).

The burst is one of three causes:

- Hosts in lockstep request each block together.
- Each host keeps 12 prefetches per version in flight. With three versions, that is 19 ms of its link.
- Every host fetches the private blocks of four leaders per version, on links that are 70% busy.

## Options

Half-size boots (`--window 10s --boot-size 250MiB --think-time 5s --application-size 4GiB`), which take 16.9 s alone:

| Option | Mean | p99 |
|---|--:|--:|
| 0.1.0 | 20.2 s | 26.3 s |
| One leader, 5 prefetches in flight | 17.6 | 23.3 |
| 3 in flight | 15.4 | 21.0 |
| 2 in flight | 14.4 | 18.9 |
| 3 in flight, and a window of 256 blocks instead of 2,048 | 15.7 | 21.3 |
| 5 in flight, and a random lag per host | 14.1 | 19.0 |
| 3 in flight, and the lag | 13.8 | 18.7 |

Full-size boots:

| Option | Mean | p99 |
|---|--:|--:|
| 0.1.0 | 24.2 s | 32.5 s |
| One leader, and the lag | 22.1 | 29.9 |
| The same with 4 in flight | 20.1 | 26.8 |
| The same with [co-leaders](boot-profiles.md#co-leaders) and [cache-only readahead](readahead.md#cache-only-readahead) | 19.7 | 26.1 |
| That with 2 in flight | 21.8 | 27.9 |
| That with 4 in flight, and twice the lag | 20.2 | 27.5 |

Removing the extra leaders gained nothing by itself (45.3 to 45.2 s at 120 MiB/s). Pacing the copies at their owner
was not tried: a node knows neither its link's rate nor when a reply has left the link.

## What ships

A host lists a new entry of the shared log at once, but prefetches it only after its own random lag. A boot that runs
ahead of that point misses its host cache and falls back, so no read is delayed on purpose. The lag's limit is 0.6 s
for a host that starts with the leader, and up to 4 s for one that starts later. While the log grows, the host keeps
4 prefetches in flight.

Neither rule applies where it was a loss:

| Exemption | Loss without it |
|---|---|
| At most 16 hosts | [`eviction`](eviction.md) rereads 1.7% of the common blocks instead of 1.2% |
| A stored or learned profile lists most of the log | Profiled p99 of 21.7 s instead of 19.5 s |
| Node hits take under 1.5 ms | p99 of 14.3 s instead of 14.1 s with `--network 10gbit` |

## Results

The last column includes the [array scheduler's](array-scheduling.md) guaranteed share, which gains about 0.2 s here.

| Boot mean / p99 | 0.1.0 | Now |
|---|--:|--:|
| The command above | 24.2 / 32.5 s | 19.7 / 25.8 s |
| `--cores 2` | 24.6 / 32.9 | 20.5 / 26.7 ¹ |
| `--jitter 1ms --bandwidth 120MiB` | 34.4 / 45.3 | 24.1 / 31.2 ¹ |
| `--cores 2 --bandwidth 80MiB` | 56.1 / 68.0 | 32.9 / 41.6 ¹ |
| A `herd` of 1,000 | 30.3 / 31.4 | 26.0 / 27.1 |
| `--network 10gbit`, 400 desktops in 16 s | 11.6 / 14.1 | 11.6 / 14.1 |

¹ Before cache-only readahead followed the nodes' hit rate.

The nodes send 16% fewer bytes. What remains is the leader's 1,150 misses at idle latency. With 15 desktops,
`--readahead-bonus 3` gains 1.1 s for 9,000 more array reads. A depth of 64 blocks loses 0.6 s of that again.
