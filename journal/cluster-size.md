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

## Probes, and a second look at idle daemons

Catalog checks through peers, the file server, profile polling and preloading came later, so the measurement was repeated. The
machine's load average was 80 to 130, which inflates CPU times. Each figure is from one run of 20 s, read from `/proc` in a private
network namespace. The site had 30 versions, no profile and a repository in a directory. The daemons had
`--memory 16MiB --disk 0 --threads 2`, and otherwise default settings.

| Idle hosts | 25 | 50 | 100 |
|---|--:|--:|--:|
| Mean share of a core: agent, node | 0.18%, 0.16% | 0.18%, 0.17% | 0.14%, 0.13% |
| The same for a host's two file servers | 0.03% | 0.03% | 0.02% |
| Wake-ups per second: agent, node | 20, 21 | 20, 21 | 17, 17 |
| TCP segments and new connections per host and second | 11, 0.20 | 12, 0.19 | 10, 0.09 |
| Highest RSS with up to 16 MiB preallocated: agent, node | 38, 38 MiB | 39, 34 MiB | 40, 33 MiB |
| `status`, `diagnose --all-hosts` | 0.17, 0.44 s | 0.21, 0.75 s | 0.29, 0.97 s |

Nothing idle grows per host, because the cluster's catalog polls are constant and profile polls are per version.

Then 1,000 real nodes (5.4 MiB of PSS each) served two agents, one with the changes below and one without. Preloading was off.

| 1,000 nodes | Before | After |
|---|--:|--:|
| Agent: CPU time until connected | 1.2 s | 1.3 s |
| Idle agent: share of a core, RSS without its 64 MiB of blocks, descriptors | 0.09%, 38 MiB, 1,022 | 0.07%, 38 MiB, 1,022 |
| Idle agent after every tenth node was killed: share of a core | 5.3% | 0.7% |

The last figure is a lower bound, because threads that exited took their CPU time with them. The 38 MiB exceed the 32 MiB that
an empty daemon should have. Registering the hosts took 32 s and a catalog of 75 KB. `status` took 0.8 s and 81 MiB, with the
agents' ports refusing.

| What grew | Change |
|---|---|
| Every daemon connected to every dead node once a second | About 25 refused connections per second in all. A request still finds a restarted node at once. A node's transfer probes are limited to ten per second, up to 200 dead nodes |
| Any late reply, even to a profile poll, made an agent probe every node | Only a block request that a boot may await does |
| Those probes could repeat every 50 ms, which is 20,000 heartbeats per second and agent | Three rounds at once, then 500 heartbeats per second. A partition during sustained probing can be detected up to 2 s later among 1,000 nodes |
| An agent opened 500 connections per second however slow the handshakes were | At most 16 are pending, each counted for 1 s. A heartbeat shows the end of the handshake |

The last three come from reading the code, and `ClusterSizeTest` checks them in simulated time. The handshake limit has no
measured gain. With 100 hosts confined to two contended cores, it could not bind, and that run was worse: connections were
incomplete after 60 s, against complete after 27 s, with 1,395 peer failures against 721. The probable cause was that a round
which found every channel open ended the retries, although some handshakes timed out later. Such a round is now repeated; the run was not.

Left alone:

- Each host with a booting desktop calls the version's owner 5 to 20 times a second for the live profile. The calls are
  closed-loop, but 1,000 hosts that boot one version all call one node.
- A preloading node connects to the owner of every map page, which is about 600 of 1,000 nodes for three 40 GiB images.
