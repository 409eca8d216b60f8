# Pending requests

## Problem

A node started every miss on arrival, so its memory grew with the number of agents, by up to 256
requests each. The scenario is that of `test_replies_for_paused_agents_stay_within_the_memory_limit`:
each agent requests 192 distinct blocks from one node with `--memory 32MiB` while the array is paused.
The agents then pause, the array resumes, and the agents resume. The RSS limit is 97.6 MiB. All
processes share 6 cores.

| Agents | Peak RSS before | After | Array reads ÷ floor before | After |
|--:|--:|--:|--:|--:|
| 12 | 83 to 104 MiB | 70 to 73 MiB | 1.12 to 1.25 | 1.00 to 1.06 |
| 48 | 157 to 159 MiB | 74 to 77 MiB | 1.26 to 1.56 | 1.00 |
| 150 | 297 to 317 MiB | 92 to 93 MiB | 1.59 to 2.01 | 1.01 to 1.06 |

Each cell has two to five runs, except the first, which is from [the disk tier](disk-tier.md#memory-outside-the-cache).

A pending miss took 5.5 KiB. heaptrack attributes 4.8 KiB to eleven coroutine frames of at most 0.9 KiB,
so shrinking one would gain little. The extra array reads were a second symptom. Resent requests became
disk hits faster than the agents read them, the node disconnected live agents for their unsent replies,
and those fell back to the array.

## Options

| Option | Result |
|---|---|
| Charge requests to the cache | Not built. The buffer arena keeps its peak size, so evicting blocks frees nothing for the heap |
| Stop reading the socket | Not built. Heartbeats and promotions would wait behind the requests |
| Refuse excess requests | Not built. The agent fails over, which rereads the array |
| Queue excess requests, at 160 bytes each | Chosen: `MissQueue` |

A miss starts if one of the node's shared slots is free, or if its connection has less than an equal
share of their number. A connection with queued misses therefore always has an active one, whose
completion starts the next. No scheduler across connections is needed, and none waits for a paused agent.

## Each change

**Backpressure.** While a connection has queued misses and unsent replies, a completed miss keeps its slot
for up to 100 ms. On loaded cores, with 128 or 283 shared slots, agents failed over in 8 of 10 runs without
it and in 1 of 10 with it.

The other changes came from `simulate_storm --nodes 1 --node-memory 128MiB --images 1 --desktops 600`, which
has no disk tier.

| Design | `--workload long-tail --window 10s`: p99 boot, longest read | `--workload eviction --window 20s`: p99 boot |
|---|--:|--:|
| No limit | 107 s, 2.5 s | 30 s |
| 192 shared slots; demand and background shares | 109 s, **23 s** | |
| Exempt a miss from boot admission after 1 s in the queue | 108 s, 3.6 s | 62 s |
| A separate share for scans | 112 s, 4.0 s | 55 s |
| 352 shared slots: 96 plus 2 per MiB | | 44 s |
| Instead of the exemption, the time in the queue counts toward boot admission's 2 s (shipped) | 103 s, 2.4 s | 45 s |

Boot admission delays a read by up to 2 s while it holds a slot, and the queue added those delays up.

## Cost

The last cell remains a loss, probably because a queued miss cannot join a fetch in progress: with 192
slots, coalesced misses halved. With `--node-memory 256MiB` the same storm has 29.5 s against 29.8 s.
The output of `campus`, `long-tail`, `herd`, `eviction` with 134 MiB per node, and `herd` with two nodes and
a third of the array's rate is identical before and after. These comparisons predate the last row.

## Remaining limits

- Memory hits are not throttled, so a small node can still disconnect live agents after many resume together.
- A connection whose socket is full keeps up to 130 KiB, which is not charged.
- A fetch continues after its connection closes, and no longer holds a slot.
