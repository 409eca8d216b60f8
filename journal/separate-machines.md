# The site on separate machines

## Problem

On loopback a miss costs 2 ms. Between these virtual machines it costs 7.6 ms when they are idle, and the
first cold storm on 15 of them had a p99 of 50 s. [docs/performance.md](../docs/performance.md) has the
set-up and the final runs. Every figure here is from one run.

## What was tried

| Hosts, desktops | Change | Boot p99 |
|---|---|--:|
| 15, 150 | Readahead of about 2 blocks, and shared profiles | 50.2 s |
| 15, 100 | [Page faults on a background thread](first-touch.md) | 43.2 s |
| 15, 100 | [Readahead bonus 2](readahead.md), as 150 hosts get, and [fewer leaders](boot-profiles.md) | 34.5 s |
| 15, 75 | Depth 32, and backwards | 30.3, 34.0 s |
| 150, 1,250 | The same (`9a7e7ee`), on a first set of machines | 42.3 s |
| 150, 6,000 | `44a34cc`, on a second set, whose array machine had 15% steal time | 91.7 s |
| 150, 6,000 | `03ef0e0`, second set, another array machine | 71.5 s |
| 150, 1,250 | The same without boot admission | 63.1 s |
| 150, 1,250 | `9a7e7ee` again, second set | 73.6 s |

The jump from 42 to 92 s looked like a regression, and boot admission was the suspect, because the longest
read matched its 2 s limit. That guess was wrong. Turning it off changed little: the `loss` storm, which is
identical until 120 s, had 63.1 s with it. The old build was slower than the new one on the same machines.
The machines matter more than any change that was measured.

## What limits it

Every desktop that starts in the first minute finishes at the same instant as its image's first boot. That
boot's misses go to all 150 nodes, so it runs at the latency of a loaded cluster with its slowest members
included. Read p99 was 39 ms during that minute. Each host also fetches 1.7 GB of common blocks then, on
vCPUs that carry the tunnels and fault in new memory.

The array stayed at 4,000 to 6,600 of its 15,000 reads/s, with a background p99 under 4 ms measured on the
array's own machine, so it had no queue. Readers still saw long latencies and slowed down: in `long-tail` a
desktop spent 85 s in the nodes' queues. That run did not measure the array machine's link. Another
array machine sent 979 MB/s to 150 idle hosts.

## Array utilization

Later runs on hosts with 2 vCPUs reproduced two causes. The idle round trip was 3 ms, and a fetch of 64 KiB took 4 ms.

**One array machine cannot send 15,000 reads/s (983 MB/s).** During `image warm`, one with 4 vCPUs reached 5,000 reads/s and
another 7,900. Plain TCP from the first reached the same rate (360 MB/s), and the round trip to the second rose from 3 to 17 ms.
That is a real queue, which a background client on the array's own machine does not pass through.

**The scheduler took path latency for a queue**, which the [fair share](array-scheduling.md#path-latency) corrects. Below, each array
process serves all images to a sixth of the hosts, so that each reader still sees one queue. The builds ran alternately.

| First 10 s of `image warm`; at most 14,250 reads/s | 0.1.0 | With the fair share |
|---|--:|--:|
| 144 nodes on 18 hosts, 6 array machines with 4 vCPUs | 9,900, 10,200, 9,200 | 13,100, 13,000, 12,600 |
| Its highest background p99 on any array machine | 25.7 ms | 21.5 ms |
| 150 nodes on 25 hosts, 6 array machines with 2 vCPUs ¹ | 7,000, 7,400, 6,300 | 9,700, 9,300, 9,600 |

| Cold `long-tail`, 100 array reads/s per host, one run each | 0.1.0 | With the fair share |
|---|--:|--:|
| 18 hosts, 120 desktops in 40 s, `--tail-fraction 0.9 --boot-size 56MiB`: utilization while reads stalled | 88% | 98% |
| Boot p99 | 43.1 s | 36.7 s |
| Highest mean wait in one node's queue, first minute | 327 ms | 77 ms |
| Background p99 | 10.7 ms | 12.1 ms |
| 25 hosts, 125 full boots in 30 s, an array machine with 2 vCPUs ¹: utilization while reads stalled | 84% | 85% |
| Boot p99 | 71.1 s | 74.1 s |

¹ These array machines had up to 33% steal time, and plain TCP from them reached 89 to 425 MB/s, where the array needed 164.

In the 18-host run of 0.1.0, one host with 52% steal time had the 327 ms; the next had 22 ms. One NBD connection per node and image is
no limit: a node's share is 6.6 MB/s, and its reads are pipelined. The array server used 0.3 cores for 2,200 reads/s.

## The full site

Commit `3dbb225` added the fair share and [staggered prefetch](fan-out.md), and ran every storm at full length on 150 hosts.
These had 2 vCPUs instead of 4, `agent --preallocate` (which gained 12% on 15 hosts and 13% on 25), and six array machines
instead of one. The two columns therefore differ by more than the build.

| Boot p99, one run each | `03ef0e0` | `3dbb225` |
|---|--:|--:|
| `campus`, cold | 71.5 s | 48.3 s |
| `campus`, profiled | 48.1 s (first 40 s) | 32.8 s |
| `herd` | 42.0 s (the herd alone) | 43.1 s |
| `loss` | 63.1 s (first 145 s) | 41.8 s |
| `long-tail`, cold | 141 s (first 40 s) | 47.3 s |
| `long-tail`, after `image warm` | 24.8 s (first 40 s) | 31.9 s (host caches emptied first) |

`loss` is identical to cold `campus` until 120 s, so their 6.5 s difference is the variation between runs. Results were
copied off the hosts during the first seconds of cold `long-tail`.

Each host sampled its CPU time and its round trip to one peer every second. Means per host in cold `campus`, with CPU
time in percent of one core:

| Seconds | Agent | Node | Replay | Tunnel | Steal | Idle | Received | Round trip p50 / p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 to 10 | 11 | 11 | 3 | 18 | 8 | 123 | 24 MB/s | 2.6 / 20 ms |
| 10 to 20 | 24 | 16 | 6 | 29 | 15 | 68 | 47 MB/s | 3.2 / 32 ms |
| 30 to 45 | 35 | 15 | 11 | 30 | 21 | 44 | 50 MB/s | 3.6 / 39 ms |
| 60 to 90 | 25 | 6 | 15 | 11 | 7 | 121 | 13 MB/s | 2.5 / 17 ms |
| 150 to 240 | 21 | 4 | 15 | 10 | 8 | 130 | 10 MB/s | 2.6 / 11 ms |

A desktop's mean wait was 2.7 s for node hits, 0.6 s for the array and 0.2 s in array queues. After `image warm` the array
served nothing, and p99 was still 31.9 s, with 60 MB/s per host, 26% steal and a round trip p99 of 49 ms. The limit on these
machines is therefore the delivery of the common blocks to every host, not the array.

## Release 0.2.0

Commit `40e3b2b` on 150 two-core hosts, with compressible blocks and five array machines; one run each. The
[tuning runs](prefetch-scheduler.md#separate-machines) came first.

| Cold storm | p50 / p99 / maximum | Array queue wait per desktop | Longest read | Worst steal |
|---|--:|--:|--:|--:|
| `recorded` | 12.3 / 22.7 / 30.8 s | 0.3 ms | 0.4 s | 97% |
| `campus` | 14.0 / 39.9 / 46.4 s | 21 ms | 0.8 s | 60% |
| The herd alone, 15 nodes killed at 5 s | 55.9 / 62.3 / 67.4 s | 15 s | 11 s | 75% |
| The same, before the congestion rule and idle-only private readahead | 34.0 / 46.0 / 51.7 s | 1.9 s | 2.5 s | 57% |
| `long-tail`, first 20 s | None ended within the 80 s timeout | 58 s | 18 s | 103% |

**One starved node probably stalls the herd and `long-tail`.** From 9 to 22 s of the herd, nearly all 2,000 desktops were waiting while
the array served about 1,000 reads/s. In `long-tail`, the node with the fewest array reads made 2,262, and the median node 3,493. A reader
whose latency rises by 16 ms falls to a tenth of its fair share, whether the array or its own machine is the cause, and the
[relay](slow-nodes.md) cannot help with a miss. Per-node queue times were not recorded, so this is a hypothesis.

Two runs were invalid. In `long-tail` on 0.1.2, only 94 hosts were registered in time; 186 of their 332 boots also missed the timeout.
A first `recorded` storm lost its first 500 desktops, whose IDs an abandoned replay was still using.
