# Speculation at the nodes

## Problem

In a cold storm, the first boots waited for thousands of dependent misses while the array was 10 to 17% busy. Readahead into the
host cache could not use that time, because wrong guesses fill the host's link and memory. A prototype in which owners read
8 MiB around each unpredicted read took the slowest boot from 22.0 to 17.9 s, but lost 1.3 s on a saturated array.

## Design

**Hints** (`src/cluster/fetch/block_hints.cc`) are a method call. An agent has one batch in flight per node, and sends at most 4,000 a
second. A frame without a reply would halve the messages, but needs its own flow control, and the reply lets a saturated or full
node slow its senders down. A node of release 0.1 refuses the method, and is asked again after a minute.

**The queue** (`src/node/hint_queue.cc`) holds 16,384 distinct blocks for 10 s, nearest first and then newest first. About 12 ms
of reads wait in the array scheduler, so a new hint overtakes all others. A demand read that joins one promotes it.

**The idle window** (`src/array/idle_window.cc`) is a leaky bucket that all of a node's reads fill, and that drains at 75% of its
fair rate. Hashing gives all nodes the same load, so each can tell how busy the cluster keeps the array, with no slow start
and no latency sample. Other users show only as latency: the rate falls to 2% as the queueing delay goes from one to three times the
path's jitter; up to 8 ms that last for 30 s count as a slower path instead. Idle-time reads use no part of the other windows or of the fair share. Far readahead cannot wait, and may
borrow 4 ms instead.

**Space.** A speculated block that is evicted unused and read later would be read twice. A node therefore speculates only while its
larger tier is under half full, and only if all nodes together hold the largest possible boot (2 GiB) of every image. In memory,
such a block is evicted before any other until it is used. A second read remains possible if later demand fills both tiers.

## The window

`build/experiments/array_scheduling idle`, in simulated time with the noise of [array scheduling](array-scheduling.md#results).
Every reader has a backlog of idle-time reads. A cell is their share of the array, its total utilization and the background p99.

| Readers, reads/s | 1, 15,000 | 15, 4,500 | 15, 15,000 | 150, 15,000 | 1,000, 15,000 |
|---|--:|--:|--:|--:|--:|
| Idle array, first 50 ms | 71.2%, 77%, 2.5 ms | 73.3%, 79%, 3.2 ms | 70.9%, 75%, 2.4 ms | 73.9%, 78%, 2.4 ms | 71.7%, 75%, 2.4 ms |
| Idle array | 74.8%, 80%, 1.2 ms | 74.3%, 79%, 2.1 ms | 74.7%, 80%, 1.3 ms | 73.8%, 79%, 1.5 ms | 56.6%, 62%, 1.3 ms |
| Idle array, slow paths | 57.8%, 63%, 1.3 ms | 63.8%, 69%, 1.9 ms | 65.4%, 70%, 1.3 ms | 63.0%, 68%, 1.4 ms | 21.9%, 27%, 1.1 ms |
| Idle array, latency 25 ms | 15.9%, 21%, 25.1 ms | 58.3%, 63%, 25.8 ms | 44.6%, 49%, 25.2 ms | 71.7%, 76%, 25.5 ms | 57.7%, 63%, 25.3 ms |
| Demand at 0.4 x capacity | 34.5%, 80%, 1.2 ms | 34.1%, 79%, 2.6 ms | 34.5%, 80%, 1.4 ms | 33.7%, 79%, 1.6 ms | 22.5%, 67%, 1.4 ms |
| Demand at 0.8 x capacity | 0.0%, 85%, 2.0 ms | 0.4%, 86%, 3.7 ms | 0.0%, 85%, 2.1 ms | 0.6%, 86%, 1.9 ms | 0.5%, 86%, 2.1 ms |
| Demand at 1.1 x capacity | 0.0%, 100%, 12.4 ms | 0.0%, 100%, 14.7 ms | 0.0%, 100%, 13.7 ms | 0.0%, 100%, 13.0 ms | 0.0%, 100%, 21.6 ms |
| Background client at 60% | 39.2%, 99%, 5.0 ms | 37.4%, 97%, 16.6 ms | 39.5%, 99%, 7.1 ms | 37.4%, 97%, 10.5 ms | 35.5%, 95%, 10.7 ms |
| Background client at 90% | 9.5%, 100%, 9.3 ms | 10.8%, 100%, 28.0 ms | 10.0%, 100%, 17.2 ms | 9.8%, 100%, 32.1 ms | 10.2%, 100%, 69.2 ms |

Two goals are missed. Another user who needs most of the array is noticed only once there is a queue, so the array is then
fully busy, and at 90% its p99 can exceed 30 ms. With 1,000 readers, each has so few samples that it takes jitter for a queue.

| Tried, with 1,000 readers | Result |
|---|---|
| A fixed cost per read, and no initial phase | The readers stay in step: background p99 47 ms on an otherwise idle array |
| A random initial phase of at most 16 ms, instead of one interval | Background p99 53 ms in the first 50 ms, instead of 2.4 ms |
| The minimum of three latencies instead of two | 68% instead of 57% of an idle array, but a p99 of 235 instead of 69 ms beside a client at 90% |

## Storms

Each row compares one build with and without speculation; without it, far readahead gets only cached blocks. `simulate_storm` is
deterministic, with seed 1.

| Simulated cold storm | Without: p50, p99, reads / floor | With |
|---|--:|--:|
| `recorded`, 8 hosts, 160 desktops in 30 s, 15,000 reads/s | 10.7 s, 14.2 s, 1.18 | 10.6 s, 11.8 s, 2.65 |
| The same with 3,200 reads/s | 10.7 s, 17.2 s, 1.18 | 10.7 s, 16.9 s, 1.91 |
| `recorded`, 150 hosts, 100 desktops in 4 s, 3 ms round trip, 1 ms jitter | 31.4 s, 46.5 s, 1.18 | 15.7 s, 21.4 s, 2.67 |
| `long-tail`, 15 hosts, 200 desktops in 24 s, 4,500 reads/s | 19.6 s, 25.8 s, 1.09 | 19.6 s, 25.6 s, 1.25 |
| `long-tail`, 50 hosts, 300 desktops in 10 s, 15,000 reads/s | 18.5 s, 22.8 s, 1.14 | 18.4 s, 22.7 s, 1.45 |

The background p99 rose by at most 0.8 ms.

Real processes ran `recorded` with 4 hosts and 24 desktops, alternately, on a 32-core machine with a load average of 70 to 90. The
noise exceeds the difference in boot time, so these runs show only the cost. No block was read twice.

| Real processes | Without | With |
|---|--:|--:|
| Boot p99 of each run | 22.5, 37.9, 27.4 s | 22.1, 32.2, 26.9 s |
| Boot p50 | 14.8 to 26.4 s | 15.0 to 23.4 s |
| Background p99 | 2.9 to 7.6 ms | 8.7 to 18.4 ms |
| Reads / floor | 1.18 | 2.72 to 2.77 |

At a higher load, two earlier pairs had a p99 of 28.9 and 39.9 s without, and 20.4 and 38.7 s with.

## Declined speculation and boot admission

Boot admission charged a speculative read before the scheduler had decided about it, so 100 declined reads delayed a new boot's
demand read by 1.9 s. It is now charged when it is granted.
