# Serving a request on its client's core

## Problem

Three quarters of a hit were two wake-ups across cores. One warm `gnome/boot-1` waited 2.0 s over NBD: 0.78 s
to wake the agent, 0.78 s to wake the client, 0.27 s for the agent's work and 0.17 s for flushes. With both
processes pinned to one core from outside, QEMU's 16 KiB read took 23 to 30 µs instead of about 100. The agent
should get that without an operator, and without changing a client's threads.

All machines here are 32-core **virtual machines**, where waking an idle core costs about 30 µs. A physical host
gains less. Their kernel (6.18) also packs lightly loaded threads onto one core (`kernel.sched_vcpu_pack`),
which mainline Linux does not. No guest with KVM was measured.

## Options

`experiments/wake_ups` is a bare echo server with an unpinned client. A request gets 16 KiB, through a Unix socket
or through shared memory and two eventfds (a ring). Cells are mean µs per round trip, socket / ring. The first
column is the range of four runs, two of them with the server in another scheduling group; the others are one run.

| Server | Idle machine | Beside 6 CPU-bound processes | 2 cores | 2 cores, 2 CPU-bound processes |
|---|--:|--:|--:|--:|
| epoll, as in 0.1.2 | 79-101 / 69-79 | 87 / 83 | 81 / 63 | 27 / 82 |
| A blocking thread per connection | 63-81 / 68-80 | 76 / 77 | 92 / 89 | 92 / 80 |
| io_uring | 87-90 / 66-93 | 97 / 85 | 81 / 78 | 94 / 105 |
| Polling | 57-72 / 21-32 | 85 / 35 | 64 / 19 | 153 / 57 |
| Moves to the client's core | 94-156 / 104-135 | 114 / 111 | 47 / 99 | 25 / 22 |
| The same with a 100 µs time slice | 67-152 / 90-146 | 109 / 108 | 73 / 125 | 25 / 23 |
| The same with `SCHED_BATCH` | 69-159 / 120-142 | 141 / 134 | 51 / 122 | 28 / 35 |
| `SCHED_IDLE`, unpinned | 14-63 / 77-93 | 19 / 59 | 14 / 67 | 925 / 1,308 |
| `SCHED_IDLE` on the client's core | 14-20 / 16-19 | 18 / 21 | 14 / 14 | 867 / 1,012 |
| **On the client's core, `SCHED_IDLE` only during the reply** | 20-26 / 20-26 | 23 / 27 | 17 / 17 | 21 / 20 |
| Limit: both pinned to one core | 13-18 / 12-15 | 16 / 19 | 13 / 11 | 24 / 26 |

- **Following the client's core, our first design, is worse than doing nothing.** The server is still running when
  it wakes the client, so `select_idle_sibling` moves the client to an idle core. The server then migrated on 45 to
  100% of the requests. Per-core loops would be woken on the new core instead, so they keep one of the two wake-ups.
- **A synchronous wake-up does not help a blocking thread** for the same reason.
- **The scheduler treats a core that runs only `SCHED_IDLE` threads as idle,** so the client stays. A server that
  always has that policy starves beside busy threads. Two policy changes per reply cost about 5 µs, and avoid that.
- **Polling** removes one wake-up, and keeps the client off the server's core. With 300 µs of think time it was
  slower than epoll on a socket (59-86 against 20-30 µs), at 30 times the CPU time.
- With that think time, every variant that sleeps took 18 to 35 µs, because this kernel packed the pair.

## Design

`ClientFollower` implements the bold row.

- **Finding the core.** Neither a Unix socket nor an eventfd reports its peer's core (`SO_INCOMING_CPU` is for IP),
  and a client has many threads. After 16 serial replies, the server reads one thread's `/proc/PID/task/TID/stat`
  before and after each reply. The thread that goes from sleeping to runnable twice is the one, and the same
  line gives its core. A vCPU or I/O thread that polls never matches, and has no wake-up to save.
- **Staying there.** Every 16 to 64 replies it reads that core again, and checks in `schedstat` that the thread ran
  once per reply. A round trip of 70 µs counts as eight replies.
- **Leaving.** Concurrent requests need two cores, so they end following. So does 100 ms without a reply. Each reply
  earns 60 µs, and each migration and the server's run queue time are charged. A deficit suspends following for 30
  times its length, which bounds the loss to a busy core.
- **Isolation.** A preempted `SCHED_IDLE` thread can wait for milliseconds. It holds no lock but its own loop's, and
  follows only while that loop has one connection. Each desktop therefore has a thread, up to a limit.
- **Privilege.** Leaving `SCHED_IDLE` needs `RLIMIT_NICE`, so the unit sets `LimitNICE=+0`. A throwaway thread tests
  it at startup; without it, the agent logs `client_following_disabled`.

## Result

An otherwise idle machine, unpinned clients, three alternating runs: median (range). *Before* is the same build with four
shared threads and no following, which is how 0.1.2 serves desktops.

| `scripts/benchmark_hits.py`, µs per 16 KiB read | Before | After | `qemu-storage-daemon` | After / peer |
|---|--:|--:|--:|--:|
| Idle | 100 (89-102) | 37.6 (37.3-38.2) | 109 | 0.34 |
| Beside 6 CPU-bound processes | 95 (94-102) | 39.5 (37.0-44.1) | 115 | 0.34 |
| 2 cores | 73 (73-79) | 35.7 (33.4-36.4) | 100 | 0.36 |
| 2 cores, 2 CPU-bound processes | 48 (46-49) | 47 (47-49) | 74 | 0.63 |

A thread per desktop without following took 95 µs. The target of 0.33 is narrowly missed: the echo server takes 20 to 26 µs,
and QEMU alone 7 µs on a local file. With no idle core there is no expensive wake-up, and nothing to gain.

| fio's `nbd` engine, thousands of requests per second | Before | After |
|---|--:|--:|
| 16 KiB reads, depth 1 | 11.0-12.2 | 32.7-35.2 |
| 4 KiB writes, depth 1 | 8.4-9.7 | 16.6-23.6 |
| 1 MiB reads, depth 1 | 2.8-3.2 | 3.1-3.5 |
| 4 KiB reads, depth 32 | 108-113 | 95-111 |
| 64 KiB reads, depth 4 | 41-62 | 44-59 |
| 1 MiB reads, depth 16 | 3.5-3.8 | 3.6-4.7 |

One warm `recorded` boot without think time, on 4 cores and ext4, waited 1.15-1.20 s instead of 1.62-1.75 s over NBD, and
0.90-1.03 s instead of 1.08-1.18 s over vhost-user.

Those results predate the rule for slow round trips. This series shows it by itself, with a busy hypervisor during the boots:

| | Before | Following | With that rule |
|---|--:|--:|--:|
| That boot on tmpfs over NBD: wait in s | 1.45, 1.49, 1.78 | 1.04, 1.23, 1.28 | 0.92, 1.21, 1.30 |
| The same over vhost-user | 1.18, 1.41, 1.50 | 0.65, 0.77, 0.72 | 0.51, 0.63, 0.70 |
| `benchmark_hits.py`, five runs: µs, and the ratio to the peer's 126 | | 41 (39-47), 0.33 | 44 (42-57), 0.35 |

It stays for its gain in boots, although `qemu-img bench` may lose a little.

**With 10 s of think time there was no gain on this kernel** (two boots, one run): 0.53 and 1.11 s against 0.53 and 1.17 s over NBD,
and 0.34 and 0.78 s against 0.34 and 0.77 s over vhost-user. The kernel had already packed the pair. A read took 28 µs over
vhost-user, where the echo server with think time takes 21 to 27 µs. Over NBD it took 50 µs, against 20 to 30 µs for the echo server's smaller replies.

## Forty desktops at once

Warm `recorded` boots without think time, overlays on tmpfs, one run each. Cells are GiB/s, then the daemons' CPU s/GiB.

| Agent | NBD | vhost-user | NBD, 8 client threads | vhost-user, 8 client threads |
|---|--:|--:|--:|--:|
| 4 shared threads | 3.7, 1.05 | 5.3, 0.74 | 4.8, 0.82 | 5.7, 0.65 |
| A thread per desktop | 11.6, 0.91 | 10.2, 0.86 | | |
| The same with following, migrations not charged | 9.3, 1.07 | 14.1, 1.08 | 6.6, 1.36 | 5.4, 1.35 |
| A thread per desktop, second series | 10.5, 0.89 | 11.3, 0.89 | | |
| **The same with following** | 13.0, 0.88 | 12.2, 0.92 | | |

With more pairs than cores, the load balancer separates them: the third row migrated 30,000 times over vhost-user.
Migrations are therefore charged.

**The trade-off:** a saturated shared thread never sleeps, so it uses less CPU per request while requests queue behind
it. A client that multiplexes 40 desktops on 8 threads gains little throughput from a thread per desktop, and pays up to
twice the CPU. QEMU is a process per desktop, so that case decided. `--desktop-threads 4` gives the first row.

## The number of threads

200 small cold `campus` boots through one agent with `--memory 64MiB`, whose RSS limit is 131 MiB. Loaded, one run each:

| Threads | Peak RSS, MiB | CPU s/GiB |
|---|--:|--:|
| 4 | 118, 120 | 3.1, 3.1 |
| **64** | 122 | 3.9 |
| 200 | 143 | 4.9 |
| 200, with `MALLOC_ARENA_MAX` of 8 and 2 | 136, 137 | 4.6, 4.9 |

Our first default of 256 broke the limit. It is now two per core, and at most 64.

On 32 cores, 64 threads still took 400 desktops on a hung disk to 131-133 MiB (12 runs, 10 over the limit). A daemon now has one malloc arena per
8 MiB of `--memory`, and at least 8, which gives 125-126 MiB (8 runs). With 16 and 32 arenas, it was 127.5 and 129.4 MiB (one run each).

With think time, the number costs little. Sixteen cold `recorded` boots on 2 cores, two runs each, used 3.2-3.4 CPU s/GiB with 2 threads,
3.3-3.5 with 4 and 3.5 with 16, at the same waits. On 10 cores (one run), the median wait fell from 2.2 s with 4 threads and no following
to 1.5 s, at the same CPU time.

## Loop locks and inline executors, again

Each was switched off by itself, three runs.

| Mechanism | Workload | With | Without |
|---|---|--:|--:|
| Deferred callbacks | One cold boot without readahead: wait in s | 10.15, 10.66, 10.86 | 10.46, 11.05, 11.32 |
| | The same: CPU s/GiB | 8.3, 9.1, 9.4 | 9.2, 10.2, 10.6 |
| Inline overlay writes | fio, 4 KiB at depth 1: thousands of writes per second | 19.3, 17.1, 16.1 | 6.5, 6.4, 6.3 |
| | One warm boot over vhost-user, ext4: wait in s | 0.94, 0.90, 1.03 | 1.00, 0.87, 0.82 |
| | The same on tmpfs | 0.51, 0.63, 0.70 | 0.77, 1.11, 1.15 |

Both stay. Running flushes and overlay reads inline too gained nothing: 1.24-1.37 s against 1.15-1.20 s over NBD.

## Not built

- **A loop of its own for the guest path.** Asio, `ReadinessWatcher` and the loop lock together are 1.3% of an
  agent's samples over NBD (`perf`, loaded). The kernel has 83% (vhost-user: 69%), about half of it in context switches,
  and no function of bootcache has 3%. `ReadinessWatcher` therefore still uses `asio::detail`.

## Removed in 0.3.0

Following is now `experiments/follow-client-core.patch`.

- **It made no boot faster.** The gains above need a client without think time.
- **It never worked under the packaged unit.** `RestrictRealtime=yes` permits `sched_setscheduler` only with a bare
  `SCHED_OTHER`, `SCHED_BATCH` or `SCHED_IDLE`. The startup probe passed those, but the desktop threads added `SCHED_RESET_ON_FORK`.
  They then moved to the client's core without the policy, which is the row of the first table that is worse than doing nothing.
  No test ran under the unit's filter. One does now, and treats a refused call as fatal.
- **The loss was not bounded.** The accounting acts only after a stall. Beside 16 bursty processes per core, an independent
  review saw a hit wait 2.9 s for a preempted `SCHED_IDLE` thread, against 0.14 s without following.
