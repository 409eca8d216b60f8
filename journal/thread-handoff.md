# Thread handoffs on a miss

## Problem

A first boot waits for about 4,000 array misses. Each passed through five thread handoffs: desktop loop
to main loop in the agent, worker to main loop and back in the node, and worker to main loop to desktop
loop in the agent. A handoff wakes a sleeping thread, which takes tens of microseconds on a virtual machine.

## Method

Consecutive runs of one build differed by 1 to 3 s, because the physical host's load changes. That hid
every effect below, and an earlier attempt wrongly concluded that the path had nothing to gain. Running
the variants **at the same time on the same 14 cores** exposes both to the same noise, and their
difference then repeats within about 0.2 s. Cells list the slowest boot of each run, in seconds.

| Name | Options of `bootcache-bench storm --directory /dev/shm --threads 2` |
|---|---|
| `recorded` | `--workload recorded --hosts 4 --desktops 8 --window 1.5s --array-reads-per-second 3200` |
| `campus` | `--workload campus --scale tenth --desktops 6 --window 2.4s`, with 6 or 8 hosts |

## Options

| Change, by itself | Storm | Without | With | Shipped |
|---|---|---|---|---|
| Deferred callbacks | `recorded` | 23.3, 23.4, 23.4, 22.2, 23.5 | 22.8, 22.6, 22.7, 21.5, 22.8 | Yes |
| A time slice of 500 µs | `campus` | 24.0, 25.2 | 23.5, 24.4 | [Until 0.3.0](desktop-threads.md) |
| A time slice of 100 µs | `campus` | 24.0, 25.2, 24.3, 24.2 | 23.3, 24.6, 23.7, 24.1 | No: no better, and 2% more CPU |
| Disk tier writes 2 ms later | `campus` | 24.3, 23.3, 21.0 | 24.1, 23.0, 20.8 | Yes |
| Disk tier writes 20 ms later | `campus` | The same runs | 24.1, 23.0, 20.7 | No: it saves 10% of a node's CPU, but a crash loses ten times as many blocks |
| Desktop loops poll for 200 µs | `recorded` | 21.9, 22.7, 21.9, 22.4, 23.8 | 21.5, 22.7, 21.6, 22.2, 23.8 | No: 28% more CPU in the agents |
| Link-time optimization | `campus` | 26.3, 25.9 | 26.3, 25.6 | No: 1.5% of the CPU, for slower builds |
| mimalloc, on top of that | `campus` | 26.3, 25.6 | 26.2, 25.5 | No |
| `SCHED_IDLE` for the page-fault thread | `campus` | 24.3, 24.2 | 24.1, 24.3 | No |
| Two workers instead of 14 | `campus` | 22.9, 24.1 | 22.8, 24.1 | No |

A short time slice could gain merely by delaying the other storm. On separate sets of seven saturated
cores, the slice and the write delay together gave 29.4, 29.3, 27.4 and 26.9 s against 30.6, 29.5, 27.8 and 28.1 s.

## Deferred callbacks

Running each daemon on a single thread removes the handoffs too, and cut CPU time by 30% in one run. It
would limit a host to one core's TLS and hashing, about 0.5 GiB/s, and make every hit wait behind that work.
Asio strands on a shared `io_context` were rejected without a prototype: with several threads, its scheduler
wakes another thread to take over the reactor after each event.

Instead, a loop is a lock and a queue (`src/common/async/callback_queue.h`). A thread that defers a
callback to an idle loop takes that lock after releasing its own, and runs the callback. The logic is
unchanged, and still never runs concurrently. Three rules keep the parallelism:

- Only the last deferral of a callback stays on its thread; earlier ones wake their loops. A block that
  150 hosts await is therefore still encrypted on all workers.
- A thread that has been busy for 500 µs wakes the loop instead.
- Work that should overlap the caller, such as reporting hits to the prefetcher, is posted as before.
  So are RPC methods and their replies, which may be slow.

## What remains of a miss

Temporary timestamps in both daemons, with deferred callbacks, for 17,605 demand misses of a `campus` storm
with 8 hosts and 8 desktops, on a loaded machine:

| Stage | 10th percentile | Median |
|---|--:|--:|
| Agent: until the request is encoded | 20 µs | 52 µs |
| Loopback, and waking the node | 72 µs | 124 µs |
| Node: until the array read is requested | 17 µs | 34 µs |
| The array's 1 ms, its queue, the transfer and the hash | 1,309 µs | 1,679 µs |
| Node: until the reply is encoded | 41 µs | 79 µs |
| Encryption, loopback, waking the agent, decryption and the hash | 209 µs | 307 µs |
| Agent: until the fetch returns | 13 µs | 25 µs |
| Whole miss | 1,819 µs | 2,434 µs |

The daemons' own logic is now 8% of a miss. The array's stage is 69%, so a miss is within 1.45 times of a
direct, verified array read; the rest is the network hop, TLS and the second hash.

## Whole storms

Release 0.1.0 and the later builds alternated on an otherwise idle virtual machine with 32 cores. The later builds also
have new prefetch rules, which are 0.1 s slower over loopback in simulation. Cells list boot p99 in seconds, in run order.

| Storm | 0.1.0 | Later |
|---|---|---|
| `recorded`, 8 hosts, 160 desktops in 30 s (`3dbb225`) | 30.0, 21.5, 21.4 | 22.6, 21.2, 20.9 |
| `campus`, 35 desktops in 14 s (`1728cf5`) | 28.8, 21.6, 32.2 | 22.4, 21.4, 38.6 |

In the three pairs without a busy hypervisor, the gain is 0.2 to 0.5 s. That is less than
the simultaneous runs suggest, and smaller than the spread of 0.1.0's runs, so **no gain on an idle machine is established**. With two
`recorded` storms (8 hosts, 16 desktops) sharing 14 cores, the slowest boots took 27.8 and 27.7 s against 0.1.0's 29.7 and 29.2 s.

Release 0.1.2 adds a sync to each boot and a queue to each miss. Alternating runs show neither a cost nor a gain:

| Storm | 0.1.1 | 0.1.2 (`1f74532`) |
|---|---|---|
| `recorded`, 8 hosts, 160 desktops in 30 s | 23.1, 21.2, 20.9 | 21.3, 20.5, 20.8 |
| The tiered peer, directly after each of those | 25.9, 23.9, 23.5 | 23.5, 23.5, 23.8 |
| `campus`, 150 desktops in 60 s | 22.9, 20.9, 20.8 | 20.9, 21.0, 21.1 |

The hypervisor was busy during the first run of 0.1.1.

It was far busier in two series that compared the release's last fix, a shorter idle timeout for array connections. The first
series looked like a regression, but p99 follows the time that the vCPUs waited for the host, which is in parentheses.

| `recorded`, in seconds | `1f74532` | `f9c9fce` |
|---|---|---|
| Series 1 | 43.0 (819), 34.0 (424), 41.9 (539) | 54.3 (935), 45.4 (791), 48.0 (820) |
| Series 2 | 25.6 (248), 28.2 (455), 22.8 (88) | 21.2 (3), 38.3 (570), 23.1 (69) |
