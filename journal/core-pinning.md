# Where a desktop's thread runs

## Problem

A warm boot waits longer than from a local file, although a hit already takes one copy and two system calls over vhost-user, or three over NBD.
In a profile of 40 boots on two cores, the desktop threads spent 22% of their time in context switches, 15% waking the client and 14% copying.
No function of bootcache had 3%. The client spent 33% in context switches and 16% waking the agent.

Every figure is from two cores of a 32-core **nested virtual machine**, where an interrupt to another core or an exit from the idle state costs
10 to 30 µs. Other work kept its load average at 30 to 80, and identical runs of 40 boots differed by up to 2.6 s. No guest with KVM was measured.

## Roofline

A `recorded` boot has 11,700 requests, so 0.75 s is 64 µs for each. Forty boots on two cores have 43 µs of CPU time per request before the cores saturate.

| CPU µs per request, 40 boots | Client | Server | Sum |
|---|--:|--:|--:|
| The limit: `pread` from ext4's page cache, with the replay's timers and checks | 26 | | 26 |
| The same client over vhost-user, with a server that only copies and signals | 25 to 29 | 11 to 15 | 36 to 44 |
| bootcache over vhost-user, with its writes and flushes | 25 to 29 | 26 to 30 | 51 to 59 |
| bootcache over NBD | 35 to 38 | 31 to 34 | 66 to 72 |

The second row's server is the experiment below. The client saves its copy, but pays as much for the kick and for a second sleep.
**Even an empty server nearly saturates the two cores**, and loses 70 to 140 µs per request more than the limit, unless it polls or knows its
client's core. A KVM guest polls before it sleeps, and should pay less than this client.

## Options

`experiments/ring_scheduling` has a bare ring server, and clients with 0.6 ms of think time per request. Cells are µs per request, the median (range) of three runs.
*Lost* is the wait for the reply plus the timer lag. A poller suppresses kicks, and yields between passes.

| Server | 3 clients: lost | Server CPU | 40 clients: lost | Server CPU |
|---|--:|--:|--:|--:|
| Limit: the client copies | 40 (30-114) | | 86 (50-115) | |
| Two threads per core, as in 0.4.0 | 91 (85-136) | 23 | 154 (128-194) | 12 |
| One per core | 96 (73-147) | 23 | 228 (209-235) | 13 |
| One per client | 93 (88-150) | 23 | 170 (134-249) | 14 |
| One pinned thread per core | 78 (68-96) | 18 | 243 (230-437) | 14 |
| It polls for 50 µs | 90 (73-108) | 52 | 239 (160-243) | 19 |
| It polls for 300 µs | 73 (65-77) | 163 | 122 (103-122) | 19 |
| The same in its own scheduling group, like a service | 81 (67-85) | 164 | 149 (139-268) | 23 |
| It polls every ring for 300 µs | 98 (68-260) | 143 | 205 (158-206) | 20 |
| **Each kick reaches the thread of the client's core** | 70 (42-84) | 10 | 110 (107-202) | 11 |

- **One thread per core that serves every ring was our plan, and it lost.** It has a tenth of the context switches, but always finds work, so the clients of its core wait.
  Batching saves no CPU time, because waking each client costs more than the server's own switch.
- **Polling needs `sched_yield`, which yields only within a scheduling group.** A service has its own, so it keeps the core from the guests.
  In the agent (`experiments/poll-before-sleep.patch`, which suppresses no kicks), 40 boots had a p50 of 16.0 to 17.3 s in six variants, against 15.0 and 17.1 s without polling,
  at 1.2 to 1.7 times the agent's CPU time. With three boots, reads took 58 to 167 µs in eight variants against 85 and 96 µs, at two to seven times the CPU time.
- **Sharing a core wins in both columns,** but an eventfd does not say which core wrote it. [Finding the client's core](client-core.md) took 400 lines and a privilege.

## Design

A pair that shares a core stays there if the request preempts the client: the client then never sleeps for the reply, so the scheduler never moves it.
The client reaches the agent's core by chance. The agent's thread only has to stay, and to preempt. Mean read latency with two or three boots, over vhost-user:

| Change, by itself | Without, µs | With, µs |
|---|--:|--:|
| A thread per desktop | 58, 72, 90, 146 | 63, 71, 83, 91 |
| On top of that: a time slice of 100 µs | 63, 71, 83, 91 | 66, 67, 73, 79 |
| Pinning (one and three boots) | 116, 173 | 94, 82 |
| **Pinning and a slice of 300 µs** | 84, 88, 92 | 50, 56, 56 |
| The same over NBD | 90 | 66 |
| The same beside two CPU-bound processes | 57, 73, 103, 149 | 43, 48, 52, 113 |
| The same on four cores | 63, 134 | 64, 81 |
| `SCHED_FIFO`, which never seeks an idle core | 63, 71, 83, 91 | 37, 40, 46, 91 |

The limit's reads took 25 to 32 µs on tmpfs. `scripts/benchmark_hits.py` fell from 70 to 57 µs on two cores, and stayed at 72 to 73 µs on four.
Six cold boots had a mean of 13.0, 13.6, 14.0 and 15.5 s with pinning, and 13.0, 13.6, 15.7 and 16.3 s at the same times without it.

- **The gain shrinks with the number of idle cores,** because the pair meets less often. This kernel also packs light threads by itself at times, and 0.4.0 is then as fast.
- **A thread that waits 50 µs for its core, on average, is released** and pinned again where the scheduler puts it. An idle one is released too.
- **The short slice is off above eight busy threads per core.** With 40 boots and settings that alternated every 180 ms, it lowered the request rate by 10% in both of two series.
  Pinning changed that rate by -3% and -1%, with a standard error of 3%.
- **A thread per desktop gained nothing measurable by itself** (40 boots: 13.2, 14.7 and 15.3 s against 13.7, 14.5 and 16.1 s). Pinning needs it, and a page fault in one guest's memory no longer delays another guest.
  The limit on threads now follows `--memory`, because their stacks and heaps count toward the limit on the RSS.

## Result

Warm `recorded` boots at once on two cores, with overlays on ext4, in three alternated runs. Both later builds also have one system call per write, and the second
commits a host's flushes together.

| | 2 boots: mean, s | 40 boots: p50, s | The same, second build |
|---|--:|--:|--:|
| Limit | 10.9, 11.2, 11.6 | 11.6, 11.9, 12.0 | 12.3, 12.5, 12.6 |
| vhost-user, 0.4.0 | 11.4, 11.8, 12.9 | 16.2, 16.4, 17.6 | 15.3, 16.4, 17.0 |
| vhost-user | 11.5, 11.6, 11.6 | 14.9, 16.3, 16.7 | 15.2, 15.8, 16.0 |
| NBD, 0.4.0 | 11.5, 11.5, 12.1 | 18.5, 20.0, 20.2 | 18.3, 19.7, 19.9 |
| NBD | 11.6, 11.6, 11.8 | 17.5, 18.1, 18.7 | 18.5, 18.7, 19.5 |

**The targets for 40 boots are missed:** vhost-user is 3.3 s over the limit instead of 0.75 s, and NBD 6.2 s instead of 4 s. The ranges of the old and new builds overlap in the last column.

On 150 two-core machines, one control had a mean of 13.2 s for the limit's 12.1 s, which misses its target of 0.5 s too. Its median read took 56 µs against 8 µs,
so many pairs probably did not share a core. No run there lacked pinning, so its gain on those machines is unknown.

## What else failed

- **`SCHED_FIFO`** was the fastest with 40 boots too: 13.0 to 13.7 s against 13.2 to 15.3 s on tmpfs. It is not shipped, because a guest that floods its ring would take a core from other guests.
- **`SCHED_BATCH`** gave 15.4 to 15.8 s in that series, and **nine times the agent's scheduling weight** lowered the request rate by over a third.
- **Moving to the next core until the pair meets** needs a sign that it has. We tried the thread's run queue time, but it is under 1.5 µs in either case.

[Following the client's core](hit-path.md) later replaced the reliance on chance.

Not tried: one io_uring call for several interrupts, because a desktop has one request at a time, and a shorter path through Asio and the cache,
whose functions together take about a fifth of the desktop threads' time.
