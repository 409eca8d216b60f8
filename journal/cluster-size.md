# What grows with the cluster

## Problem

Every agent talks to every node, so connections grow with the square of the host count. To find what else grows, 150 agents and
150 nodes ran as real processes on one 32-core machine. Other work kept its load average above 40, so counts are reliable and
times are upper bounds. Each figure is from one run.

```sh
experiments/cluster_size/sample_daemons.py build/bin/bootcache cluster up --hosts 150 --directory /dev/shm/site
experiments/cluster_size/sample_daemons.py build/bin/bootcache-bench storm --scale full --window 90s \
    --think-time 2s --image-size 1GiB --application-size 128MiB --boot-size 4MiB --skip-writes \
    --directory /dev/shm --agent-argument=--threads=2 --node-argument=--threads=2
```

## Measurements

| Highest of 150 | Agent | Node |
|---|--:|--:|
| Idle and unconnected: RSS | 21.1 MiB | 21.3 MiB |
| Idle with 150 connections and 16 workers: RSS | 27.8 MiB | 24.4 MiB |
| The same: threads, descriptors | 22, 210 | 22, 208 |
| The same: mean share of a core | 0.013% | 0.011% |
| 6,000 desktops, 2 workers: threads, descriptors | 23, 265 | 8, 177 |
| The same: RSS, cached blocks included | 86 MiB | 30 MiB |

- `status` of 300 daemons takes 0.21 to 0.30 s and 37 MiB.
- The catalog was checked 15,300 times in 92 s: once per boot, plus 100 polls per second for the whole cluster, whatever its
  size. Each check opens a file or an NBD connection, but reads nothing unless the catalog has changed. Opening a desktop took
  4.4 ms at the median. This was left alone.
- Heartbeats are sent only for requests older than 50 ms. No node was wrongly declared failed.
- Threads do not grow with the cluster. Descriptors and memory grow by one and 18 KB per peer, so an idle daemon among 1,000 hosts
  would have about 43 MiB (extrapolated).

An earlier run, with writes and 8 MiB boots within 60 s, overloaded the machine: load average 400, and array replies up to 26 s
late. Every byte was correct. 76 of 22,500 connections timed out and were readmitted, one block was read twice, and no agent fell
back to the array.

## Handshakes

Connections used to open with their first request. A first boot reads at queue depth 1, so it waited for one handshake per node in
turn, and all 22,500 handshakes (about 55 CPU seconds) fell into the storm's first seconds.

An agent now connects to every node when it starts, when the node list changes, and at the first request after an idle minute. It
opens one connection per 2 ms, from a random start.

| 1,000 connections (`experiments/wire_costs`, both ends) | Freed memory that the heap keeps |
|---|--:|
| At once | 72 MB |
| One per 2 ms | 0.9 MB |

The first version tried once. The benchmark starts agents before nodes, as a site may after a power cut, so it gained nothing
there. Agents now retry for a minute.

| 6,000 desktops | Connected before the storm | Daemon CPU during the storm | Boot p50 / p99 |
|---|--:|--:|--:|
| One attempt | None | 316 s | 2.05 / 4.1 s |
| With retries | All | 264 s | 2.06 / 9.1 s |

The second run's p99 is worse. The machine's load average was 105 when it began, against about 65, and the array process itself was
4 s late, so these two runs show the CPU saving but no gain in boot time.

A limit on concurrent handshakes in the node was rejected without being built: clients that stall in the handshake would hold its
slots.
