# The NBD hit path: epoll, io_uring or splice

## Problem

About 99% of a boot's reads have queue depth 1, so a connection cannot batch them. Each hit pays for a
wake-up, a receive and a send. The floor for a copying server is three system calls and one copy.

## Options

`experiments/nbd_event_loops` serves random reads (mean 41 KiB) from 512 MiB of cached blocks, and the
clients check every byte. All variants but `product` are minimal servers without validation or flow control.

CPU microseconds per read, median (range), from alternating runs. The machine had a load average of 60
to 150 on 32 cores, so only compare within a column.

| Variant | One core, 8 connections, 5 runs: server | Client | 8 cores, 2 threads, 40 connections, 3 runs: server | Client |
|---|--:|--:|--:|--:|
| Raw epoll | 13.7 (11.8-14.9) | 17.7 | 15.9 (15.2-16.3) | 21.6 |
| Asio `async_read_some` | 14.9 (12.6-17.0) | 19.2 | 17.4 (16.5-17.5) | 24.0 |
| io_uring: multishot receive, buffer ring, registered files, `DEFER_TASKRUN` | 16.9 (13.9-18.3) | 14.7 | 20.7 (18.1-21.3) | 19.0 |
| epoll with `vmsplice` and `splice` | 9.5 (8.5-10.2) | 15.1 | 10.7 (9.9-10.7) | 18.6 |
| **The product's complete server** | 15.2 (12.6-16.2) | 19.3 | 17.8 (16.4-20.3) | 23.6 |

## Decision

Edge-triggered epoll inside Asio's reactor, and `sendmsg` from the cached blocks. The complete server
costs 1.1 times the raw loop. `strace -c` counts one `epoll_wait`, one `recv` and one `sendmsg` per hit.

- **io_uring lost.** We expected it to save 30 to 40% of the server's time, and it cost 23 to 30% more.
  The client's time fell by a similar amount, so the sum is within 6% of epoll's. We did not find out
  why the cost moves. That does not pay for a second I/O path with a fallback.
- **Asio's public operations cost one more system call per hit,** about 9% of the server's time.
  `async_wait` calls `epoll_ctl`, and `async_read_some` first tries a `recv` that fails.
  `ReadinessWatcher` avoids both by queueing its own reactor operations. It is the only file that uses
  Asio's `detail` namespace.
- **Splice is a third cheaper, but can return wrong bytes.** The socket refers to the cache's pages, so
  a block that is evicted and reused changes a reply in flight. Holding blocks until the socket is empty
  is not enough, because a proxy can splice the same pages onward. vhost-user removes that copy safely.

## Where the time goes

`perf` of an agent with 4 threads, 40 warm recorded boots with their writes, and overlays on tmpfs:

| Share of agent CPU | Work |
|--:|---|
| 36% | `sendmsg`, of which the copy is 16 points |
| 18% | Context switches (`finish_task_switch`; overlaps other rows) |
| 11% | Threads for overlay reads and flushes |
| 9%, 7% | `recv`, `epoll_wait` |
| 6% | Overlay, map and cache lookups |
| 6% | Prefetcher on the main loop |
| 5% | Overlay writes |

Fewer threads sleep less often. Three alternating runs each, at a load average of 60 to 100:

| `--threads` | NBD, CPU s/GiB | NBD, GiB/s | vhost-user, CPU s/GiB | vhost-user, GiB/s |
|--:|--:|--:|--:|--:|
| 2 | 0.93, 0.99, 1.17 | 1.0, 1.3, 2.0 | 0.56, 0.60, 0.65 | 2.5, 2.0, 2.2 |
| 4 | 0.93, 0.92, 0.99 | 1.4, 1.4, 1.7 | 0.61, 0.61, 0.71 | 2.0, 2.4, 5.5 |
| 16 | 1.01, 1.20, 1.31 | 2.2, 2.6, 3.5 | 0.79, 0.78, 0.78 | 1.8, 2.3, 2.4 |

Four threads use about 22% less CPU than 16, but gave less NBD throughput. On an oversubscribed
machine more threads also get a larger share of the cores, so this does not settle the default.
hit-path.md does, for what is now `--desktop-threads`.

```
bootcache-bench storm --workload recorded --hosts 1 --desktops 40 --images 1 --window 0 --think-time 0 \
  --cache-state warm --array-reads-per-second 100000 --background-fraction 0 --threads 4 --node-disk 0 \
  --directory /dev/shm --agent-argument=--desktop-threads=4 --desktop-argument=--frontend=nbd
```

## Bounding memory

A reply that a client does not take keeps its blocks alive after eviction. Two designs were rejected on paper:

- A fixed limit per connection either exceeds the 64 MiB allowance with 200 clients, or serializes `nbdcopy`.
- One shared semaphore lets a few stalled clients block everyone.

`BufferBudget` lets a connection hold a quarter of the free pool and always one block, and requests are
sliced to fit. No connection waits for another, so threads need no wake-ups between them. With 200
clients that each send sixteen 32 MiB reads and take no reply, an agent with `--memory 8MiB` peaked at 56 MiB
and still served another client's 32 MiB reads and writes.
