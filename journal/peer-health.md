# Peer health

## Problem

A read must finish within 100 ms when its node is killed, and within 1 s when the node is paused or cut off. But each false
failover makes the successor reread the array, and false ones are most likely in a storm, when CPUs, links and the array are
all slow.

## Each rule by itself

`ClusterSourceTest` simulates 20 hosts and 400 blocks, with production nodes and no host caches. Each row removes one rule and
reruns the test of its scenario (one run, since it is deterministic). A failure is one agent marking one node as failed.

| Rule | Scenario | Without it | With it |
|---|---|---|---|
| Probe all nodes when one heartbeat is 100 ms late | Host cut off from all nodes | Longest read 4.5 s | 0.85 s |
| The same | Cluster split in half | 3.0 s | 0.85 s |
| Count silence in timer ticks, not clock time | The whole machine pauses for 30 s | 366 failures, 72 rereads | None |
| Any received byte ends the silence | 600 reads queued per 50 MB/s link | 277 failures, 4,095 rereads | None |
| Timeout of three times the recent silence | Two nodes run 10 ms in every 910 ms, 35 times | 1,314 failures | None after the first five pauses |
| Resend once on a new connection | 20 resets of one host's connections | 17 failures, 16 rereads | None |
| Probe the array, instead of failing over at a 4 s stall | The array hangs, then refuses, for 30 s each | 620 failures, 1,549 rereads | None |
| The same | Array latency of 1 to 20 s | 140 failures, 5 rereads | None |
| Quarantine from the third disconnect | A node crashes 40 times in 40 s | 796 failures | Under 200 |
| The same | Every reply is corrupt, 1,500 reads | 9,452 corrupt replies | Under 250 |

Two more rules were not measured separately. A tick does not count while the agent's own connection thread is behind. A request
may try a node that refused connections 50 ms ago, because that costs one round trip, and a restarted node with its disk intact
then causes no reread.

## Real processes

`bootcache-bench storm --scale small`, one run each, on a shared 32-core machine with a load average of 60 to 105.

| Run | Longest read | Blocks read twice |
|---|--:|--:|
| 8 hosts, 64 desktops, floor 2,010: a node killed | 64 ms | 161 |
| Every node killed | 92 ms | 1,445 |
| A node paused | 862 ms | 94 |
| A host isolated | 758 ms | 70 |
| The cluster split | 846 ms | 999 |
| No fault, 15 hosts confined to two busy cores | 202 ms | 0 |
| No fault, 150 agents opening connections to 150 nodes in one herd | 697 ms | 0 |

## What failed

- **Probing all nodes after the first timeout**, the original design, puts two timeouts in a row, so each would have to be
  under 450 ms. Probing at the first suspicion overlaps them.
- **One timeout of 550 ms** gave 20 failures when starved nodes paused for 700 ms, from agents that had no delay sample of
  those nodes yet. The first suspect now has 700 ms and probed nodes 600 ms, which end together.
- **Comparing the nodes' stall reports** cannot identify a hung path, and was not built. Desktops read at queue depth 1, so
  all of them soon wait for the hung node, and the other nodes go idle. They then report no stall, exactly as if the array
  were down and they had nothing to read. The agent needs an active probe: eight bytes of the catalog, which repeat no block.
- **Probing only through the agent's own path** left reads waiting for the whole fault when a host lost its path for both
  daemons. The agent also asks a random node, and the longest read is 4.1 s.
- **Accepting any probe that ended after the stall report** caused a failover when the array's latency rose from 5 to 20 s.
  The probe must start after the report.
- **Treating a stalled node as unreachable** let a read meet every stalled node in turn, at 3.6 s each. The seeded simulation
  found this. A slow failure now counts toward the two attempts before the fallback: 4.9 s with every node's path hung.

## Costs that remain

- For some seconds after heartbeat delays above 300 ms, a real pause takes more than 1 s to detect, and at most 3 s.
- A first silence above 700 ms cannot be told from a pause, and causes a failover until the late reply arrives.
- An array that holds one read for more than 3.5 s while it answers others looks like a hung path, and that block is reread.

## Starved hosts

Healthy cold storms on 150 virtual machines read up to 76 blocks twice. The logs of such storms have 157 heartbeat timeouts that ended in a readmission.
146 came in seven bursts, each of 4 to 47 agents against one node, so the node was starved, not the agents. The node answered within 0.7 s in 13 cases, 1 s in 125 and 1.5 s in 154.
In 34, the timeout was that of a probe of all members, 600 or 650 ms.

| Change | Reason |
|---|---|
| A block replaces a heartbeat, and a background request gets its first after 400 ms instead of 50 ms | A reply already proves that the node is alive |
| All members are probed after 300 ms of silence instead of 100 ms | Among 150 starved nodes, some node is often 100 ms late |
| Probed nodes have the full timeout, and 400 ms only while the suspect fails | The shorter timeout serves only a partition, but applied to every probe |
| A stall of the agent makes its timeouts 1.5 times as long as the stall | A packet that is lost in a stall of over 600 ms is retransmitted at 1.4 s |

Each has a `PeerHealthTest` that fails without the changes. The first three were measured only together, in `simulate_storm --scale full --network shared --hosts 150 --window 6s`
with `experiments/count-messages.patch` and 40 µs per message. Cells are messages per host and second in the first 12 s, from one run. *Long stalls* makes 2% of the stalls ten times as long.

| Storm | Heartbeats before | After | Fetches | Hints | Promotions | Plan syncs |
|---|--:|--:|--:|--:|--:|--:|
| `recorded`, 150 desktops | 2.1 | 0.4 | 606 | 50 | 11 | 7 |
| The same with long stalls | 39 | 12 | 440 | 34 | 7 | 6 |
| `long-tail`, 600 desktops | 22 | 8 | 781 | 82 | 13 | 21 |

**A wrong guess:** heartbeats were at most 8% of the requests. A cold herd on real machines had sent 2,228 per host among 56,000 sends.
An agent without requests sends none to a healthy node. At the rates above, 1,000 agents would send 3 to 80 per second to each of 150 nodes.
The worst case is 10 per second and agent, while every agent waits for a miss at one node.

False failures were counted in `campus` with 40 hosts, 80 desktops, boots of 150 MiB, and 2% of the stalls twenty times as long. Cells are seeds 1, 2 and 3.

| | Failures | Blocks read twice |
|---|--:|--:|
| Before | 68, 68, 80 | 12, 12, 60 |
| After | 58, 45, 66 | 11, 3, 59 |

The simulation does not stall timers, so the fourth change was measured on real processes: `packet_loss/measure_failovers.py 0 --stall agents-loss --stall-seconds 0.5 1.5` stops 8 agents
six times and drops their packets meanwhile. Failures fell from 22 to 0, and from 28 to 5 beside three audits on the same cores. With queued instead of dropped packets, neither build had any.

**What failed: a timeout of 1.5 s until a desktop has waited for 700 ms** (`experiments/prefetch-timeout.patch`). It would cover 154 of the 157 silences if only prefetches waited.
Over six seeds at `7974987`, failures fell from 537 to 406, but 173 blocks were read twice instead of 174. The likely cause is that a desktop soon waits for a node that has stalled.

**What remains.** A node that stalls for 0.8 s while a desktop waits cannot be told from a paused one ([R18](bug-r18-second-owner-rereads.md)). A successor cannot obtain
the block from it either, because it is silent towards every host. A successor that joins a reachable owner's read would help only when the agent is starved, which these logs do not show, so it was not built.

## Packet loss

`experiments/packet_loss` runs 8 agents and 8 nodes over real TCP, with a 20 ms round trip and random loss in both directions.
Each cell lists the false failures of 60 s runs, which had 16,000 to 40,000 reads each.

| TCP setting | 3% loss | 8% loss |
|---|---|---|
| Default | 0, 2, 2, 0, 1, 2 | 15, 15, 22 |
| `TCP_THIN_LINEAR_TIMEOUTS` | 1, 2, 1, 2, 3, 3 | 12, 17, 20 |
| `TCP_RTO_MIN_US` of 50 ms | 0, 0, 0 | Not run |
| `rto_min 50ms` on the route | 0, 0, 0 | 0, 1, 5 |

The logged silences lasted about 0.8 s. That fits two consecutive retransmission timeouts, each at least 200 ms and the second
doubled, so no heartbeat timeout within the 1 s target can wait for them. Linear timeouts were the first guess, and gained nothing.
A lower minimum works, and leaves the detection of paused nodes unchanged. The route setting is documented. The daemons do not
set the socket option: Debian 12's kernel lacks it, and spurious retransmissions on a jittery network were not measured.
