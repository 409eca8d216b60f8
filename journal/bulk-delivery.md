# Bulk delivery

## Problem

In a cold storm of release 0.4.0, a host spent about 13 CPU s per GB of blocks that it received, one block at a time, and its desktops needed that time
([where the time goes](where-the-time-goes.md)). Plain TCP cost 32 to 42% less per byte in transfers of 256 KiB to 1 MiB. But consecutive blocks have different owners.

## Two designs

| | Per-owner transfers (built) | Packs |
|---|---|---|
| A transfer | The blocks of one owner among the next 2,048 of the plan | 16 consecutive blocks of the plan, from a node that has collected them |
| Needs | A lead of 1,200 blocks for 8 per transfer at 150 nodes | A second copy, a second hop, and equal boundaries on every host |
| Protocol and failover | Unchanged: requests that start together share a packet, and each is an ordinary fetch | The relay's, for every planned block |
| Hosts in lockstep | Each owner sends its share | One node sends a pack to all 150 hosts: 81 MB, or 0.66 s of its link, for 25 ms of a boot (calculated) |
| At a growing plan's end | Single blocks, and larger transfers by themselves once a host lags | Partial packs |

## The question for 12 machines

Loopback cannot show what a transfer costs on a real network: there, single blocks and large transfers both take 2.4 to 2.5 CPU s per GB. With the product's own transport,
which transfer size, send size and window give the least CPU time per delivered GB, and what does each add to a demand fetch? Twelve machines with 2 vCPUs suffice,
because the cost is per host.

`experiments/bulk_delivery` served 200 MiB of Debian's libraries (LZ4 2.0 times) from each machine to the others, as 150 owners. Cells are medians over the machines of **one run of 5 s**;
a repeat of the fifth row gave 7.4 s per GB, so differences under 1 s are noise. The machines lost much time to other tenants. A GB counts uncompressed bytes, and CPU time covers the whole machine and both directions.

| Paced at 1,000 blocks/s | MB/s | CPU s per GB | Of that, the process | Demand fetch, mean / p99, ms |
|---|--:|--:|--:|--:|
| Single blocks, in rounds of 24 | 52 (too slow) | 9.0 | 4.2 | 9.1 / 49 |
| Rounds of 300 (2 blocks per transfer) | 67 | 7.6 | 3.9 | 8.7 / 55 |
| 600 | 67 | 7.3 | 4.1 | 8.9 / 53 |
| 1,200 | 68 | 6.6 | 3.9 | 8.6 / 69 |
| **2,048 (14 per transfer)** | 67 | **6.5** | 3.6 | 9.5 / 53 |
| Packs of 16 that are already built, in rounds of 64 | 67 | 7.5 | 3.5 | 10.1 / 68 |

| Rounds of 2,048, with one change | Paced: CPU s per GB | Unpaced: MB/s | Demand fetch then, mean / p99, ms |
|---|--:|--:|--:|
| None | 6.5 | 124 | 11.6 / 84 |
| Single blocks, in rounds of 24 | 9.0 | 49 | 8.8 / 53 |
| A window of 8 blocks instead of 24 | 8.2 | 75 | 8.6 / 57 |
| A window of 64 | 6.5 | 145 | 18.0 / 104 |
| Writes and reads of 512 KiB instead of 128, with socket buffers of 1 MiB | 6.8 | 111 | 13.7 / 119 |
| One connection thread instead of two | 7.2 | 99 | 14.3 / 94 |
| CUBIC instead of BBR | 7.1 | 126 | 11.4 / 79 |

**Per-owner transfers stay.** They cost no more than packs do at best, before the packs' collection is counted, so no collector was built. The transport's settings stay too:
I expected larger writes to save packets, and they saved nothing. The single-block rows wait for each whole round, so their throughput is below that of a sliding window.

## What remains

- By calculation, zstd would save about 0.9 s per GB on these machines, and lose 0.5 s on a network that costs little CPU time. It belongs to slow links.
- Nodes send every copy. At 1,000 hosts, each of 150 nodes would send 10 GB in a cold storm, so [hosts then pass transfers on](agent-groups.md).
- The most starved machine got 25, 49 and 68 MB/s with windows of 8, 24 and 64. A desktop that waits for a queued block starts its transfer beyond the window, which has a similar effect.
