# Sites

## Problem

Ownership ignored location. With six of eight hosts behind 200 Mbit/s, release 0.4.0 sent 1,778 MiB over the link for 376 MiB of needed blocks. The cold p99 was 82 s,
and 76 s beside the array, whose blocks had owners behind the link. The figures are from an independent review by a model.

## Design

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Who fetches for a site? | Each of its owners, through the agents' own miss policy | One gateway, which needs a failover of its own. A second policy, which would drift from the first |
| Where is a host's site stored? | In a record of its own | A trailing field of the host record. The field before it is optional, and `host drain` of 0.4.0 would write the host without it |
| What keeps a demand read ahead on the link? | Windows at the remote nodes that follow the queueing delay | A configured rate, which is wrong whenever the link has other users. Priorities in the senders' queues, which do not reach the router's |
| What measures that delay? | An empty call every 10 ms while the link is in use | The blocks' latencies, which include the array's time and vary with their size |
| Transfers grouped by owner? | No: the window keeps up to 256 requests in flight | The agents' transfer queue. Its 24 blocks per round trip are 43 MB/s at 20 ms, and its timeout opens it on a slow link |
| One plan, or one per site? | One. A remote node passes calls on, and serves them itself while the link is down | One per site: a pilot boot beside the array would give the remote site no boot set |
| Do blocks follow a host that changes its site? | No | Handing them over: the main site would wait at 25 MB/s for what the array gives it at 1 GB/s |
| What does a power-on do without the link? | As in an array outage | Votes of remote agents, on which a publish would then depend |

Rendezvous hashing helps in two more cases. A node that ranks first among all also ranks first in its site, so an agent of 0.4.0 that ignores sites still asks an owner. And a node that joins a site
already holds part of its new share.

## Method

`bootcache-bench array` and `replay` drive real daemons: 2 main and 6 remote hosts, and 40 recorded xfce boots that start within 10 s, with 10 s of think time. Each remote site is a network namespace behind
`tbf rate 200mbit latency 50ms`. `experiments/prediction/delay_link.cc` adds the round trip. Link bytes are the interface's counter, with all headers. *Needed* bytes are those of a storm without readahead and plans.
With so few boots, p99 is the maximum.

**Everything ran on five cores of a machine that other builds kept busy.** The same cold storm without any link limit or site took 24.2 s there, so times show the cores more than the link. Bytes do not depend on that.

## What each change gains

One run each, cold and without a profile. Storms of 16 desktops need less CPU time, and nearly the same blocks.

| Change | Desktops | p99, s | Link, MiB |
|---|--:|--:|--:|
| Owners per site, with the windows | 40 | 27.8 | 401 |
| With the queue-time fix below | 16 | 23.4 | 442 |
| **zstd level 1 instead of LZ4** (chosen) | 16 | 20.5 | 363 |
| The same | 40 | 22.8 | 318 |

[Wire costs](wire-costs.md) rejected zstd because every host would pay for it. On a link, each block is compressed and decompressed once.

**Readahead is the only waste, and I wrongly expected that less of it would help.** With LZ4 and 16 desktops, 372 MiB are needed:

| Readahead at a remote node | No delay: p99, s; MiB | 20 ms round trip |
|---|--:|--:|
| **Declined while the queue exceeds 5 ms** (chosen) | 23.4; 442 | 25.9; 453 |
| Also for 1 s after planned blocks had to wait | 23.7; 423 | 28.1; 450 |
| Never again after that | 22.2; 378 | 50.0; 379 |
| Queued for 50 ms | 23.6; 459 | 26.0; 459 |
| Queued for 200 ms (`experiments/queued-link-speculation.patch`) | 23.8; 467 | 25.2; 462 |

## Bugs on the way

- **Agents relayed a fifth of their fetches around healthy nodes.** Counting the wait for the link as queue time changed little, from 19,143 to 16,369. The cause was older: a request that joined a fetch reported that fetch's
  whole queue time, so the agent's latency sample was negative, and its median fell to the floor. Limiting the time to the request's own left 383.
- A node that joined the main site failed its pending fetches over to itself, and waited forever. Such a node now has no owners to ask, and reads the array.
- Whole versions were preloaded during a boot whose reads happened to join the waiting preloads, because only new fetches counted as use of the link.
- **Demand reads had no window,** because I assumed that they could not fill a link. An independent review by a model queued 3.3 s of them on 20 Mbit/s (`slow_site_link_causes_rereads`). The miss policy took that queue
  for a failing node, and the link carried 1.84 times the blocks. A window with a target of 200 ms gave 1.15, and 100 ms gives 1.03.
- `simulate --sites --seed 25`: an agent whose mount and whose site's nodes had failed waited for 18 s, although the main site's nodes were reachable. Agents now ask those before the array.

## Results

Cold storms with a stored profile, three runs each in rotation, before demand reads had a window. The main site's hosts and the array ran on two cores, and the remote hosts on three.
Each site needs 293 MiB with zstd, or 372 MiB with LZ4. The machine's load average fell from about 130 in the first runs to 35 in the third.

| Storm | Link, MiB | Of the needed bytes (target 1.2) | Main p99, s | Remote p99, s |
|---|--:|--:|--:|--:|
| The main site alone | | | 15.5, 15.1, 15.1 | |
| One remote site | 299, 304, 295 | 1.01 to 1.04 | 18.9, 17.8, 17.6 | 19.8, 18.4, 18.8 |
| A round trip of 20 ms | 296, 299, 296 | 1.01 to 1.02 | 20.8, 16.4, 14.2 | 23.6, 19.4, 17.8 |
| Two remote sites of three hosts | 294 each, in all runs | 1.00 | 25.3, 15.6, 16.5 | 28.1, 19.5, 20.4 |
| The link cut from second 8 to 18 | 296, 295, 295 | 1.01 | 18.3, 17.0, 15.4 | 28.0, 29.1, 25.5 |

No run had a wrong byte or a failed request. Remote daemons read the array only after a cut: 29, 1 and 7 blocks. One run of the final build with 20 ms gave 298 MiB, 16.2 s and 18.7 s.

**The main site's p99 misses its target of 5%.** In two more rotations, it was 14.4 and 15.5 s alone, 16.0 and 17.1 s with the remote site, and 15.6 and 16.6 s with a link of 20 Gbit/s. So the link's rate costs it 3%.
I suspected remote writers of the plan, but a plan per site left it at 16.8 s against 16.9 s, and raised the link's bytes to 382 MiB. The probable cause is that its two cores also serve the remote site. That needs separate machines to confirm.

| Storm, with the demand window and unpinned | 0.4.0 | With sites | Target |
|---|--:|--:|--:|
| Cold, without a profile: p99, s | 77.6 | **35.1, 24.3, 23.0** | 20 |
| Its link bytes, MiB | 1,679 | 401, 356, 357 | |
| A patch 30 s before, four hosts behind the link: p99, s | 22.6, in the review | **15.61**, 14.72 | The warm control plus 3 s: 15.56, 14.92 |

In the cold storm, the slowest boot beside the array was within 2.5 s of the remote one, so the five cores set most of its time. The patch's slowest boots were as slow beside the array as behind the link.
An earlier build booted the patch in 13.5 s, against a control of 13.6 s.

On all 32 cores of a quieter machine, at `d27ef96`, three runs of the cold storm had a p99 of 19.5, 19.4 and 19.0 s, with 304 to 307 MiB on the link. The patch had **15.5**, 12.7 and 12.3 s,
against targets of 14.8, 16.6 and 15.4 s. The main site's p99 was not measured again.

## What remains

- A remote read passes through two miss policies, and each has its own deadline of 6 s. Under overlapping faults, 2 of the first 600 seeds of `simulate --sites` exceed 6 s (81 and 520, with 8.8 and 7.5 s), and none without sites.
  If only the main site's mounts fail, a remote read takes 7.6 s, against 4.7 s without sites, or 10.5 s if they fail after the open (`site_failover_exceeds_six_seconds`). The policy should pass its lost time on.
- A remote boot can be a branch's writer. The main site's fastest boots are then its [candidates](first-boots.md#who-leads), and overtake it. This was not measured.
- Waiting desktops lose to another user who fills the router's buffer. With 190 ms of such a queue on 50 Mbit/s, 20 MiB take 23.1 s instead of 3.4 s. That was 26.0 s without a demand window, and 38.2 s
  with a minimum window of one block instead of four. Planned blocks yield to that user too. That user was a UDP sender behind a local qdisc, which throttles TCP by itself, so a real router may cost less.
  No case keeps this measurement, because a node without any window fails it too.
- The other windows are at least one block per node, so twenty nodes behind 200 Mbit/s queue about 25 ms.
- A route whose round trip grows counts as a queue, and slows prefetch until the link has been unused for 5 s.
