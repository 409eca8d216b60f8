# What delivering a block costs in a storm

## The question for 150 machines

In a cold storm, a host spends about 15 CPU s per GB that it receives, twice what [a test of the transport alone](bulk-delivery.md) needs, and a cold herd is bound by that time.
In `long-tail`, a third of the array stays idle ([the last table](full-size-paced.md)).

1. Which messages does a host send, and where do its agent and node spend their time?
2. What would owners by extent gain at best, and what would zstd gain? Temporary switches show that before either is built.
3. Is the array idle because of the nodes, or because each of its five machines must send 200 MB/s through a tunnel? This series has ten.

The number of blocks per packet, and each node's share of the array, depend on the number of owners, so it needs all 150.

## Result

**The leaders' wide readahead was a loss, and is deleted:** the early boots take 20.3 s instead of 21.9 s, and a host fetches 1.27 times what it needs instead of 1.36.
Owners by extent would gain one more second, and are not built. Six other designs gained nothing.

## Method

As in [the first boots](first-boots.md), at commit `f399ae9` with [`delivery-variants.patch`](../experiments/README.md), which also traces every miss and counts messages. All 25 runs
used one set of machines within 30 minutes. Its steal time of 0.04 to 0.13 cores was the lowest so far, so repeats agree within about 1 s. No byte was wrong, and no request failed.

## What a host sends

| Per host | `recorded`, first 12 s | Herd | `long-tail`, first 20 s |
|---|--:|--:|--:|
| Socket writes | 24,200 | 56,500 | 63,300 |
| Fetches, and as many replies | 15,900 | 23,700 | 31,300 |
| Hints, and as many replies | 1,000 | 3,000 | 4,000 |
| Heartbeats, and as many replies | 130 | 2,200 | 500 |
| Promotions | 350 | 3,800 | 1,500 |
| Polls of the plan | 200 | 340 | 680 |

In the herd, `perf` put 56% of one agent's samples in the kernel, with 23% in context switches and 7% in clearing pages for overlays. Cryptography had 12%, and LZ4 4%.
That machine switched 40,000 times a second, partly because of `perf`. On a node's connections, two packets in five were bare acknowledgements, since the next request comes too late to carry them.

## The variants

*Early* is the p50 of the `recorded` boots of the first 5 s, with the storm cut after 10 or 12 s. Each figure is one run.

| Variant | Early, s | CPU s per boot, first 10 s | A writer's miss from node memory, ms | Herd p50, s | Its CPU s per boot |
|---|--:|--:|--:|--:|--:|
| Before: leaders read 128 blocks ahead | 21.7, 22.6, 21.3 | 11.0, 10.4 | 14.2, 14.7, 13.4 | 42.3 | 4.4 |
| 32 blocks | 20.9 | 9.9 | 12.1 | | |
| **24 blocks** | **19.9, 20.6** | 9.6, 9.8 | 9.8, 10.4 | 42.8 | 4.4 |
| 12 blocks | 20.0 | 9.4 | 7.4 | | |
| 128 blocks, at most 10 in flight | 22.2 | 10.9 | 9.8 | | |
| One owner per 4 blocks | 19.3, 19.6 | 8.9 | 9.5, 10.2 | 37.6 | 3.5 |
| That, with 24 blocks of readahead | 19.2 | 8.5 | 7.8 | | |
| One owner per 16 blocks | 21.3 | | 8.3 | 41.8 | 3.3 |
| A collector per 8 planned blocks | 22.4 | 10.6 | 15.0 | | |
| That, also for readahead and hints | 22.1 | 10.5 | 11.1 | | |
| A collector per 4 blocks, for every fetch | 23.7 | 10.8 | 11.0 | 43.7 | 4.1 |
| zstd level 3 instead of LZ4 | 22.7 | | 13.6 | 40.2 | 4.1 |
| The leaders' reads go first at the array | | | | 39.9 | 4.1 |
| **Only leaders send hints,** and eight followers make a herd | 22.4 | 10.6 | 14.0 | **40.9** | 4.1 |
| 24 blocks, and every sixth host's node drained | 20.4, 20.8 | | | | |

- **A writer is bound by its host's throughput, not by the number of misses.** With 12 to 128 blocks of readahead, and 10 or 32 in flight, the writers missed 2,300 to 4,200 times, and always waited 32 to 36 s in all.
  The model had assumed 0.3 ms per block, and single blocks cost twice that. So a wider window only adds load, on twelve hosts and all nodes. The earlier series was too noisy to show this.
- **Owners by extent** halve the socket writes, and save a fifth of the CPU time. The patch ranks nodes by a block's index, so this is their upper bound. With 16 blocks, all hosts ask one node at once,
  and its 100 reads/s of the array decline most readahead.
- **A collector** is a node that fetches an extent from its owners and sends it whole, which would keep today's ownership. It saved a fifth to a third of the writes and no CPU time, because the first requests pay for two hops.
- **zstd** saved 23% of the bytes. Its compression cost more than the network saved.
- **A leader without a node** should have had a quiet host. Draining 25 nodes gained nothing, so a node that sheds its load for a leader was not built.
- In a herd, only leaders now send hints. That gain is within the noise, but it removes about a tenth of the writes.

## Why owners by extent are not built

One array read per fingerprint needs one owner per fingerprint, wherever it occurs. So `publish` would have to store a key for every block, and every tier would have to keep that key, since drains and
garbage collection see only fingerprints. Daemons of 0.4.0 would disagree about every owner during an upgrade, and each stored disk tier would have to move. That buys 1.1 s of 20 in a cold storm, about 5 s of 42 in a cold herd,
and nothing in a prepared one.

## `long-tail`

With ten array machines, the first 20 s had a p50 of 39.0 s and a p99 of 52.4 s, and no block was read twice. Its floor alone takes the array 30 s.

- **The background client's p99 of 52 ms came from the benchmark.** Array machine 0 had a tenth of the rating and all reads of the repository. Its background reads took 14 ms on average, and those of the other nine 2 to 3 ms, with none over 17 ms.
  A machine of its own now serves the repository.
- **The array is not idle while demand is queued.** A boot waited 0.7 s in the nodes' queues, and 20 s for two hops on busy hosts, at 28 ms per array miss. The array was 76% busy because the boots could not ask faster.

## What stands in the way

| Target | The measurement |
|---|---|
| Early boots in 16 s | A follower's plain miss from a node's memory takes 6.6 ms while every host receives 30 MB/s, and the round trip alone is 3 ms. An image's writers miss about 1,000 times, and the boots also lose 3.8 s to hits, writes, flushes and timer lag |
| A cold herd's p50 of 20 s | Its boots take 4.1 to 4.4 CPU s each, so the mean host needs 29 to 31 s of both its cores. The best variant's 3.3 CPU s still need 23 s. Two fifths of that time are the kernel's and the tunnels' |
