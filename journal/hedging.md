# Hedging, and nodes with steal time

## Problem

Traces of a cold storm on 150 machines with 2 vCPUs showed a long tail in demand fetches from a node's memory. The nodes' mean latencies were 7 ms at the median
and 27 ms at worst, because of steal time, and the slowest tenth caused 25% of a plan writer's wait. The [relay](slow-nodes.md) took only 3% of the fetches: it needed
three quarters of a node's replies to be late, but a starved node answers promptly whenever it runs. The fourth-slowest had a p25 of 4.7 ms and a p75 of 20 ms.

**Result: the detector was replaced, and hedging was not adopted.** Neither cuts the cold storm's p99 boot time.

## What the traces allow

For each late demand fetch, another fetch of the same host that started when a hedge would have started stood in for that hedge. This assumes a second holder of every block.

| Hedge after | Fetches hedged | Gain in the mean of 5.7 ms |
|---|--:|--:|
| 5 ms | 32% | 0.38 ms |
| 8 ms | 16% | 0.36 ms |
| 20 ms | 3% | 0.17 ms |

The gain is so small probably because the requesting host stalls too, which delays both requests. The hosts' mean latencies spread as widely as the nodes', from 3 to 19 ms.

## Steal time in the simulation

`simulate_storm --network shared` stalls all cores of a host together. A host at quantile *q* loses 0.033 / (1.05 − *q*) of its time: 6% at the median, and 66% at worst.
Stalls have exponential lengths, with a mean of 8 ms plus 25 ms times that fraction. These values were chosen from the traces and the measured steal time, and not refitted.

| Demand fetch from a node's memory, ms | p50 | Mean | p90 | p99 | Relayed fetches |
|---|--:|--:|--:|--:|--:|
| Measured | 3.7 | 5.7 | 10.7 | 32 | 3% |
| Simulated, with the same detector | 4.0 | 6.3 | 10.2 | 44 | 1% |

## The detector

An agent divides each latency by the mean of all nodes plus 1 ms, caps the ratio at 4, and sums its excess over 1.25 for each node. A sum above 6 marks the node for 30 s.

- Overlapping requests count once, so one pause marks nobody.
- A sum shrinks in proportion when the mean rises. Without that, a rise on all nodes from 10 to 36 ms left sums of up to 5, and one short pause then marked a healthy node.
- Only memory hits count. Array and disk reads are slower on every node, and a few in a row would mark a healthy one.
- At most a quarter of the nodes are marked, and a new mark replaces the oldest. With 70 hosts on 10 saturated nodes, the old rule relayed half of all fetches, which only added load.
  The new one relayed 14%, and the mean boot took 23.8 s instead of 26.2 s.

The constants came from a replay of the traces, with fetches of all origins:

| Tolerated ratio, sum | Relayed fetches of the 3 slowest nodes | Of the next 5 | Of the fastest 90% |
|---|--:|--:|--:|
| 1.5, 6 | 59% | 33% | 0% |
| **1.25, 6** | 64% | 42% | 1% |
| 1.25, 4 | 72% | 50% | 4% |

## Simulated storms

```sh
simulate_storm --scale full --network shared --hosts 150 --desktops 150 --window 6s --workload recorded
# The faults: --workload loss --fault slow-node [--slow-node-bandwidth 12MiB]
```

Each cell is the mean / p99 boot time in seconds of one run with seed 1. **Differences under 0.5 s are noise:** two nearly equal builds gave 18.8 and 19.3 s for the first cell.
In these rows, the new detector still counted array reads. `experiments/hedged-fetches.patch` has the variants.

| Variant | Steal time only | Its demand fetch: mean / p99, ms | A tenth 20 ms slower | A tenth at 12 MiB/s |
|---|--:|--:|--:|--:|
| Old detector | 18.8 / 27.0 | 6.3 / 44 | 25.0 / 30.7 | 31.1 / 34.7 |
| No relay | 19.1 / 28.2 | 6.3 / 45 | 24.4 / 30.8 | |
| A. New detector | 18.9 / 27.7 | 5.9 / 38 | 25.2 / 29.8 | 26.4 / 32.0 |
| A, with a ratio of 1 and a sum of 4 | 19.3 / 28.7 | 5.9 / 36 | | |
| A, relaying only planned blocks | 19.1 / 28.0 | 6.3 / 44 | 24.4 / 31.0 | |
| B. A, with a cache-only hedge after 10 ms, for at most 10% of demand fetches | 18.6 / 27.5 | 5.8 / 33 | 25.3 / 30.4 | |
| B, and a quarter of all prefetches make a second copy | 18.7 / 26.8 | 5.5 / 28 | | |
| A, and a demand fetch asks a slow owner and its relay at once | 18.3 / 26.3 | 5.9 / 37 | 25.3 / 30.4 | |
| C. That and B | 18.6 / 27.7 | | 24.3 / 30.4 | 27.9 / 32.4 |
| Limit: no node's reply waits for a core | 17.2 / 27.4 | 4.8 / 19 | | |

| Other storms, with steal time only | Old | A | C |
|---|--:|--:|--:|
| Seed 2 | 18.3 / 26.0 | 18.0 / 26.3 | 18.2 / 26.8 |
| Seed 3 | 18.9 / 26.4 | 18.8 / 27.4 | 18.7 / 26.7 |
| `herd` of 450, `--boot-size 150MiB --think-time 3s` | 7.6 / 13.6 | 7.7 / 13.7 | 7.5 / 13.1 |

| Final code, which counts only memory hits | Steal time only | A tenth 20 ms slower | A tenth at 12 MiB/s |
|---|--:|--:|--:|
| Old detector | 19.3 / 27.7 | 25.4 / 31.6 | 30.5 / 35.4 |
| **New detector** | 18.6 / 27.6 | 24.8 / 29.4 | **25.6 / 30.9** |

It relays 5% of the fetches with steal time only, and none in a healthy `campus` storm on 50 hosts at 10 Gbit/s. Two runs read one block twice: the middle one with
the final code, and the first one without any relay. The cause was not examined.

## Why hedging lost

- **I expected a shorter tail of fetches to shorten boots.** But followers only catch up with the plan's writer, who is each block's first reader. No second copy exists yet, and a relay adds a hop.
- Only 18% of B's hedges delivered a block. Second copies raised that to 35%, for 5% more bytes from the nodes.
- Even the limit leaves the p99 boot time unchanged, so the nodes' stalls do not set it.
- On a saturated link, a second request adds to the queue that it is meant to avoid.

Hedging could pay once a writer's blocks have two holders before it asks for them, and then by at most 9% of the mean boot time.
