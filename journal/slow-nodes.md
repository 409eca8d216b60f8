# Slow nodes

## Problem

Every first boot reads from all nodes, and a node sends each of its blocks to every host. One node that lacks bandwidth or CPU
time therefore sets the pace of the site. On 150 separate machines, two or three lost 70% of a core to their hypervisor, and no
prefetch setting moved the p99. The target is that the fault `slow-node` costs under 10% at p99, without a further array read.

## Options

| Option | Result |
|---|---|
| A hedged cache-only request to the successor | Not built. The successor has no copy, so it always misses |
| A hedged full fetch, or treating a slow node as failed | Not built. Agents disagree about who is slow, so two nodes read the array |
| A second copy of all boot blocks, made in advance | Not built. A cold site does not know them, and a healthy one pays for them ([lost-owner.md](lost-owner.md)) |
| Fetching from another host's cache | Not built. It needs a directory of host caches, and the hosts at the front all lack the same block |
| **A relay: the successor fetches the block from the owner, and caches it** | Chosen. The owner sends one copy instead of one per host |
| The relay also copies hinted blocks (`experiments/copy-hinted-blocks.patch`) | Simulated p99 with the delay: 18.5 s instead of 18.6 s. Dropped |

Agents need not agree. The relay never reads the array, so the owner coalesces direct and relayed requests as usual. If the relay
fails, the agent asks the owner itself. A relayed request is encoded as a cache-only request with appended fields, so a node of
release 0.1 answers it with a miss.

An agent keeps a running median of its fetch latencies, without array queue time. It marks a node as slow for 30 s if three
quarters of a batch of its replies took more than twice that median plus 2 ms. A batch has at least 16 replies and lasts 300 ms.
[Another rule](hedging.md#the-detector) has since replaced this one.

## Simulated

```sh
simulate_storm --scale full --hosts 50 --desktops 167 --window 20s --network NETWORK \
  --workload loss --fault slow-node [--slow-node-bandwidth SIZE]
```

Five nodes are slow from the start. Each cell is the mean and p99 boot time of seed 1, and the p99's increase over the healthy site.
The runs are based on commit 3bcc274, whose simulation did not compress blocks, and precede the last two fixes under "What failed".

| Network | Fault | Without the relay | With it |
|---|---|--:|--:|
| `10gbit` | None | 11.2 / 14.1 s | The same |
| | 125 MB/s | 14.1 / 21.0 s, +49% | 11.4 / 14.9 s, +6% |
| | 20 ms | 12.8 / 17.9 s, +27% | 12.7 / 18.6 s, **+32%** |
| | 20 ms, seed 2 | 12.8 / 18.5 s | 12.6 / 18.8 s |
| `virtual` | None | 19.5 / 27.9 s | The same |
| | 40 MB/s | 74.2 / 86.7 s, +211% | 23.0 / 32.6 s, **+17%** |
| | 20 ms | 22.2 / 31.4 s, +13% | 21.2 / 30.1 s, +8% |

The healthy runs relay nothing. With the relay, the array's reads are 2 to 3% fewer under the bandwidth limit, and 1 to 2% more
under the delay; both totals are mostly speculation.

**The target is missed in two of four rows.** With the delay on a fast network, the wait for node hits falls from 1.4 to 0.4 s per
desktop, and the wait for array misses rises as much. The likely cause is that followers only catch up with their leader, whose cold
misses must still pass the owner. Avoiding that takes one decision for all agents, which `bootcache host drain` makes.

## Real processes

```sh
bootcache-bench storm --workload loss --fault slow-node --slow-node-bandwidth 20MB --hosts 10 --desktops 30 --window 3s \
  --images 1 --image-size 1GiB --application-size 200MiB --boot-size 125MiB --think-time 5s --array-reads-per-second 15000 \
  --agent-memory 512MiB --node-memory 256MiB --node-disk 0 --skip-writes --no-read-back --directory /dev/shm
```

The desktops read at a sixth of the site's rate, so 20 MB/s corresponds to 125 MB/s. The healthy rows use `10GB`. Runs alternated on
a 32-core machine with a load average of 70 to 230, which alone moves the p99 from 7 to 22 s. No block was read twice.

| p99 of each run, in seconds | Without the relay | With it |
|---|---|---|
| One slow node, the code of the simulated runs | 18.7, 17.8, 22.0, 23.1, 29.2, 18.8 | 17.7, 12.8, 12.4, 12.9, 19.3, 12.5 |
| Healthy | 13.6, 11.9, 11.5, 12.7, 13.8, 14.2 | 11.8, 12.3, 12.8, 11.0, 19.7, 15.1 |
| One slow node, final code | 19.9, 20.6, 20.5 | 16.3, 22.5, 16.5 |
| Healthy | 15.8, 21.6, 13.6 | 20.1, 19.8, 14.6 |

The relay wins eight of nine pairs. The healthy rows are too noisy to bound its cost. Six of those runs relayed nothing. The three
slowest relayed 1,600 to 3,600 fetches, against about 10,000 with the fault; these runs cannot separate cause from effect.
The delay was not measured, because the kernel lacked `netem`.

On 150 separate machines, the first 500 boots of cold `recorded` had no injected fault. The runs without the relay had slightly
different prefetch constants.

| | Without the relay, three runs | With it, one run |
|---|--:|--:|
| First boot | 23.9 to 24.7 s | 21.3 s |
| 60th slowest boot | 28.4 to 29.3 s | 25.1 s |
| Slowest boot | 43.8 to 48.9 s | 33.6 s |

## What failed

- **Batches of 16 replies, without a minimum duration.** A short pause makes all pending replies late. Agents marked healthy nodes
  14 times in one storm. The minimum costs 0.4 s of the simulated p99 at 125 MB/s.
- **Counting a relay's error toward the failover deadline.** A relay also gives up on an owner that waits for a slow array, and the
  agent would then leave that owner and read the block twice. The time counts only if the agent itself finds a node unhealthy.
- **The usual heartbeat timeout for a slow owner.** `SaturatedLinksCauseNoFailover` had 5 failures and 4 rereads. The agent's channel
  to that owner is idle, so no other reply ends the silence while one waits in the queue. The owner's last latencies now count as
  silences, so above 230 ms they lengthen the detection of its pause, to at most 3 s.

## Costs that remain

- The copies use the relays' caches. Nodes that are already full can evict, and later reread, blocks of their own.
- With nodes of release 0.1.2, a slow owner's blocks cost one more round trip, and gain nothing.
- Clusters of fewer than four nodes do not relay.
