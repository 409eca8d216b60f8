# The load plan

## Problem

Release 0.4.0 had stored, learned, inherited, application and live profiles and a read history. On 150 machines, a herd's hosts fetched twice the
blocks that they needed, nearly all one at a time, and a fully cached herd still fetched 5,200 per host. Profiles ended at 1 or 2 GiB. The hosts
lack CPU time, so every wasted fetch costs boot time.

## Design

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| One list, or several? | Branches, each of which only grows | One list: two applications that start at once interleave, and every host loads both |
| How does it survive its owner? | Every length and count only grows, so any copies merge | A log ID with a cursor, which needs a rule for choosing between two logs |
| Who appends? | One writer per branch, which a boot replaces once it is 64 blocks ahead | Any boot at the end: [a herd's private files](herd.md) then reach every host |
| How does an append-only plan forget? | After eight boots, a boot set has only the prefixes that a second boot confirmed | Rebuilding from recordings, which moves every position |
| The previous version's plan | Followed beside the new one, and never copied into it | Seeding: 30% of a patch's blocks move, and would accumulate every week |
| How do hosts learn of new blocks? | Polls, 105 ms apart among 150 hosts | Polls every 20 ms, which would be 7,500 calls a second on one two-core node. Polls every 45 ms were 0.6 s slower in the small herd |
| A stored profile of 16 GiB | Extents in one block, sorted in sections if necessary | Several blocks, which change the catalog, `image verify` and older nodes |

The first encoding of a stored profile was the block list of the messages. It held 16 GiB only when fully sorted, which loses the order.

## Method

Unless noted, figures are **simulated**, with seed 1 and one run each:

```sh
simulate_storm --scale full --network virtual --round-trip 2.5ms --jitter 300us --bandwidth 120MiB --cores 2 \
  --request-time 100us --send-time 300us --receive-time 500us
```

The model charges the same CPU time for a block in a large transfer as for a single one, and runs a host's work in one queue. It therefore shows none of
[bulk delivery](bulk-delivery.md)'s gain, and all of its bursts: with a stored profile and equal waits for misses, boots took 15.4 s against 0.4.0's 14.5 s.
[Full size](full-size-0.5.md) has the real machines. *Fetches* are per needed block and host.

## Why a lone first boot is slower than its model

The model of locality gave 15 s and 530 misses, and a real boot 21.5 s and 930 slow reads. The simulation of 0.4.0 gives 19.8 s and about 1,050 missed blocks.

| Part | Seconds |
|---|--:|
| Think time | 10.0 |
| Hits, writes and flushes, which the model omits | 3.5 |
| Misses, against the model's 5.1 s | 6.3 |

So three quarters of the gap is no prediction at all. Most of the rest was the rule that stops readahead on random reads: it averaged only 16 reads, and so often closed in a real boot.

| Change, each to the row that it names | Boot, s | Array reads / floor |
|---|--:|--:|
| A. The new readahead, with the old rules | 20.2 | 2.89 |
| A, with the whole window allowed on a busy array | 20.2 | 2.90 |
| A, without halving the window after a small read | 20.3 | 2.93 |
| **A, averaging 64 reads** (chosen) | 19.6 | 2.95 |
| B. A, without that rule | 19.5 | 2.97 |
| B, with half / twice the depth | 20.1 / 19.9 | 2.87 / 3.08 |
| B, with ten hints per read block instead of three | 19.0 | 3.41 |
| That, and 256 blocks to each side | 18.8 | 4.22 |

More hints were not taken, because a storm's total must stay under four times the floor.

## A herd waits for its writer

On real machines this wait lost 5 s, and it is [deleted](first-boots.md#who-leads).

Small windows alone did not help. Followers catch up with the writer, miss the same block together, and the writer's request queues behind 149 copies.
The small herd has 600 desktops on 150 hosts, with `--boot-size 150MiB --think-time 3s`. One of them alone takes 10.5 s.

| Small herd | Mean, s | Fetches |
|---|--:|--:|
| 0.4.0, with even hosts | 11.9 | 2.87 |
| The plan, with small windows for followers | 12.1 | 1.72 |
| All followers wait for the writer | 12.7 | 1.19 |
| Four hosts do not wait | 12.2 | 1.22 |
| **Those four also read deep** | 11.6 | 1.24 |
| That, waiting until 512 blocks behind instead of 192 | 12.4 | 1.26 |

**Waiting everywhere was the wrong guess,** as [trailing](prefetch-scheduler.md) was before. The recorded boots differ in speed, so a fast one loses what it waits, and a writer
that trickles made followers wait at every miss. The first 20 s of `recorded` had a p99 of 32.6 s against 0.4.0's 23.1 s. Boots now wait only for a writer that adds 80
blocks a second, at most once in 32 blocks, and only while the owner counts 100 hosts at the end of the plan. With 48, an ordinary storm
sometimes counted as a herd, and `recorded` had a p99 of 28.6 s instead of 27.7 s.

Three more mistakes:

- A boot in lockstep with the writer reads each block before it is listed, so it never matched the plan, and read deep. It now matches them afterwards.
- Letting every follower of a small crowd read deep took `campus` on 30 hosts from 1.45 to 2.03 fetches, and gained no time.
- Any boot could take over a short plan, so a herd's first writers displaced each other for a second. That now needs a silent writer.

## Results

**In the simulation, hosts fetch less, but boots are slower than with 0.4.0.** Real machines [show the opposite](first-boots.md#there-was-no-regression). How much of that is the model's treatment of bulk transfers, and how much the followers' small
windows, is not known. Storms are the first 500 desktops, in 20 s. The last three rows were run with a threshold of 48 hosts. An earlier build, with smaller rounds and no waits for slow writers, gave the herd 30.3 / 46.7 s and 1.41.

| Mean / p99, s; fetches | 0.4.0 | The plan |
|---|--:|--:|
| `recorded` | 15.5 / 23.1; 1.37 | 17.1 / 27.7; 1.25 |
| `campus` | 20.8 / 27.9; 1.42 | 24.1 / 33.5; 1.26 |
| `long-tail` | 30.6 / 41.4; 1.46 | 32.2 / 42.4; 1.30 |
| `herd` of 2,000 | 29.0 / 46.4; 1.54 | 32.1 / 46.9; 1.51 |

With a stored profile, the first 6 s of `recorded` had 1.05 fetches, and six blocks per transfer.

On real processes, `bootcache-bench storm` with 3 hosts and 12 desktops on five shared cores showed no difference beyond its noise. Each cell has the p99 of three alternated runs, in seconds.
That build (`ee0e19c`) let every host of so small a cluster read deep, and fetched 10 to 40% more than 0.4.0. In the simulation, the later rule for candidates removes nearly all of that.

| Workload | 0.4.0 | The plan |
|---|--:|--:|
| `recorded` | 18.0, 17.8, 20.3 | 19.4, 19.3, 17.9 |
| `campus` | 17.5, 17.6, 20.0 | 18.8, 17.8, 21.3 |
| `long-tail` | 19.0, 21.0, 17.1 | 16.8, 19.0, 17.8 |
| `herd` | 18.4, 17.1, 18.9 | 17.8, 18.8, 17.5 |

A prepared boot of 3 GiB over 200 Mbit/s fetched nothing, with a learned and with a stored profile.

## What remains

- The writer's misses bound every follower, and a follower at the end of the plan gets transfers of about one block, because consecutive blocks have different owners.
- Small readahead windows around private files are most of the remaining waste.
- Preloading shares the plan and the transfer queue with prefetch, but keeps its own loop. Nearly all of that loop decides which tier takes a block, or keeps a hung source from delaying others.
  Grouping its requests by owner took 400 blocks from 20 nodes in 92 transfers; without also granting its permits in batches, 390.
