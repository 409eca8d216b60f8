# Wake-ups and system calls per block

## Problem

On 150 machines with two cores, [a delivered block](delivery-costs.md) costs a host about 15 CPU s per GB, and 23% of an agent's samples are in context switches. Which of the switches, system calls, allocations and packets are avoidable?

## Result

**Context switches per block fell by 9% in agents and 8% in nodes. No gain in CPU time or boot time is established.** The machine was *loaded*: equal code took 305 to 410 µs of an agent's time per block,
while counts repeated within about 5%. A switch costs more on the separate machines, where these changes were not measured by themselves.

| Per block, four alternated runs | Agent, before | After | Node, before | After |
|---|--:|--:|--:|--:|
| Context switches | 2.18-2.30 | 2.01-2.11 | 2.42-2.60 | 2.27-2.40 |
| `futex` calls | 0.55-0.56 | 0.19-0.20 | 0.79-0.91 | 0.60-0.67 |
| All system calls | 7.3-7.6 | 7.1-7.3 | 11.8-12.7 | 11.9-12.4 |
| CPU time, µs | 390-410 | 374-419 | 455-486 | 439-503 |

Mean boots took 9.4 to 9.9 s before, and 8.9 to 10.3 s after.

## Method

A script, given as `--bootcache`, confined each daemon to one of three pairs of cores. `perf stat` counted events from the storm's start, and the divisor is the agents' `bootcache_memory_misses_total`, about 44,000.
The loopback interface had an MTU of 60,000. With only nine hosts, a node reads the array for every fifth block that it sends, so its figures are far above those of a large site.

```sh
bootcache-bench storm --hosts 9 --dedicated-nodes 24 --images 1 --desktops 9 --window 1s --think-time 4s --boot-size 128MiB \
  --image-size 640MiB --application-size 128MiB --array-reads-per-second 4000 --background-fraction 0.001 --agent-memory 1GiB \
  --node-memory 64MiB --node-disk 1GiB --frontend vhost-user --no-read-back --directory /dev/shm
```

Before the changes, with a think time of 2 s, the profile had no large avoidable part:

| Share of samples, % | Kernel | SHA-256 and TLS | LZ4 | The C library, mostly `malloc` and copies | This program |
|---|--:|--:|--:|--:|--:|
| Agent | 29 | 27 | 10 | 13 | 18 |
| Node | 37 | 16 | 10 | 14 | 16 |

Per block, an agent made 1.7 calls of `epoll_wait`, 1.2 of `epoll_ctl`, 1.0 of `send`, 0.9 of `recv` and 0.3 of `timerfd_settime`, and had 0.3 page faults.

## What was kept

| Change, by itself | Agent's switches | Node's switches | Runs |
|---|---|---|--:|
| Waking a loop without holding a mutex | 2.37-2.51 to 2.10-2.17 | 2.48-2.64 to 2.41-2.53 | 4 |
| Deferring hints and promotions on the node | 2.20-2.27 to 2.15-2.24 | 2.59-2.72 to 2.38-2.62 | 3 |
| That, and deferring declined fetches on the agent, at 800 array reads/s | 2.54-2.68 to 2.29-2.64 | 2.90-3.35 to 2.82-3.30 | 6 |

- **A wake-up could cost three pairs of switches.** It happened under the callback queue's mutex, and `asio::post` interrupts the reactor under its scheduler's mutex. On the same core, the woken thread preempted its waker,
  and then blocked on each mutex in turn. The queue now wakes threads after its mutex is released, through an eventfd. That is a fourth descriptor for each loop.
- **Hints, promotions and declined fetches** woke the main loop, as slow methods must. They are now [deferred](thread-handoff.md) like a miss. A node's eventfd writes fell from 0.58 to 0.44 per block.
  At the slow array, the deferring build had the slower boots in three pairs while the machine's load rose. In three more pairs, in the opposite order, it was slower once and faster twice.

## What failed

The runs with an asterisk had warm nodes and a think time of 2 s.

| Attempt | Result |
|---|---|
| mimalloc, two runs\* | It nearly halved the samples in the allocator and C library, and the total did not fall. RSS rose by 3 MiB. A pool of coroutine frames could gain only part of that, and was not built |
| glibc without fast bins, five runs | No difference |
| A thread runs another loop's callbacks until it has been busy for 3 ms instead of 0.5 | 7% fewer switches, but boots took 9.4 to 9.8 s instead of 8.9 to 9.3 s |
| `--threads 1`, five runs | Up to 8% fewer switches. It lost [on separate machines](bulk-delivery.md), so the default stays |
| The main loop writes small method calls itself, three runs | No difference |
| Deferring the reply to a hint on the agent | The agent's eventfd writes stayed at 1.1 per block |
| Deadlines rounded up by at most an eighth of their delay, two runs\* | 1.85 and 2.07 switches against 1.99 and 2.02 |
| Receiving without an `epoll_ctl` per message | Not built. It is about 1% of the samples, and edge-triggered reads would miss a FIN that arrives with data, since Asio does not request `EPOLLRDHUP` |

## What stands in the way

**Packets.** At the peak of [the storm on 150 machines](faults-at-full-size.md), the agent and node used 44% of a core, and the rest of the machine, mostly its tunnel, 54%. A single block is a request, a reply and an acknowledgement.

Clearing `TCP_QUICKACK` after a request lets the acknowledgement wait up to 40 ms for the next one. On 150 loopback connections with random arrivals, one run each gave 2.95 instead of 3.19 segments per block at 950 blocks/s,
and 2.68 instead of 2.90 at 2,500. The storm above, with warm nodes, saved about 3%. Every acknowledgement that still leaves alone then needs a timer interrupt, whose cost on the separate machines loopback cannot show.
It is therefore only [`delayed-acknowledgements.patch`](../experiments/README.md). A larger gain needs several blocks per owner and request, as [owners by extent](delivery-costs.md#why-owners-by-extent-are-not-built) give.
