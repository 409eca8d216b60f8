# Agent groups

## Problem

Nodes sent every copy of every block. A site of 1,000 hosts has 150 nodes, so each would send what 6.7 hosts receive. At that ratio and 120 MiB/s, a simulated storm with a
stored profile took 25 s instead of 13 s.

## Design

Up to 16 agents of a site, with consecutive names, form a **group**. A planned block's fingerprint selects one of them as its **distributor**, which fetches it through its
own cache and sends it to the others.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Who has the block? | The distributor fetches it if necessary | Cache-only lookups: hosts in lockstep all lack the same block. A directory of caches: it needs a message per block |
| How many hops? | One more | A tree or chain, in which a slow host delays all below it. Groups of 16 already take 94% of the planned blocks off the nodes |
| Which fetches? | Planned blocks for boots | Demand fetches, which would wait for an agent. Readahead, which few members share. Preloading, which is paced anyway |
| P4 | The distributor's fetch is idle-only, so it has no failover and no fallback. If it is declined, the member asks the node | A full fetch: a distributor that is cut off from the nodes would read the array |
| A slow or dead distributor | The member also asks the node as soon as a desktop waits, or after 1 s. It avoids a distributor that fails its heartbeats, or that the [slow-node detector](hedging.md#the-detector) marks | A short timeout, which would move all load back to the nodes when they are saturated |
| Where? | A `BlockSource` in front of the miss policy | Further cases inside that policy |
| When? | With at least 8 agents and 4 per node, counted per site. Never at a site without nodes, where a distributor and a member could both cross the link | |

The group has its own transfer queue. An agent's own share is a sixteenth as long and uses the cluster's queue, so it is loaded first.

## Simulated

```sh
simulate_storm --scale full --network shared --steal 0 --hosts 140 --nodes 20 --workload recorded --desktops 210 --window 9s
# 30 versions: --workload campus --versions 10 --desktops 140 --window 6s
```

Each cell is one run with seed 1, and times are the mean / p99 of the boots. The runs without groups also have the old detector. With 70 hosts on 10 nodes and a profile,
the new detector alone took the mean from 26.2 to 23.8 s, and groups then to 13.5 s.

| Storm | Without, s | With groups, s | A node on every host, s | Sent by nodes, GB uncompressed | Blocks per transfer |
|---|--:|--:|--:|--:|--:|
| 3 versions, profiled | 25.2 / 35.3 | **13.5 / 16.7** | 13.4 / 16.7 | 139 → 23 | 10.5 → 11.6 |
| That, with steal time | 26.2 / 37.7 | 15.0 / 22.9 | | | |
| 3 versions, cold | 31.6 / 45.4 | **16.8 / 26.5** | 15.0 / 22.6 | 152 → 50 | 3.3 → 5.9 |
| 30 versions, profiled | 25.3 / 29.2 | 17.3 / 20.1 | | 105 → 41 | 13.3 → 12.1 |
| 30 versions, cold | 41.2 / 44.9 | 34.9 / 38.0 | | 171 → 133 | 2.6 → 2.8 |
| 40 hosts on 10 nodes, 70 desktops in 10 s, cold | 20.3 / 32.0 | 16.4 / 26.4 | | 46 → 19 | |
| 70 hosts on 10 nodes at 10 Gbit/s, 120 desktops in 10 s, profiled | 10.6 / 11.4 | 10.6 / 11.3 | | 65 → 13 | |

No block was read twice. Hosts fetch 5 to 19% more blocks, because a distributor also fetches those of versions that it does not run.
With 30 cold versions, only a fifth of the fetches pass through groups, probably because each version has under five boots.

## Real processes

```sh
bootcache-bench storm --workload loss --fault slow-node --slow-node-bandwidth 60MB --cache-state profiled --dedicated-nodes 1 \
  --hosts 8 --desktops 16 --window 3s --images 1 --image-size 1GiB --application-size 200MiB --boot-size 125MiB --think-time 5s \
  --array-reads-per-second 15000 --agent-memory 512MiB --node-memory 1GiB --node-disk 0 --skip-writes --no-read-back --directory /dev/shm
```

Runs alternated on five cores of a busy machine, between builds that differ only in the threshold for groups.

| The node's link | p99 without, s | With groups, s | Daemon CPU s per GiB read, without | With groups |
|---|--:|--:|--:|--:|
| 60 MB/s | 17.2, 16.7, 16.9 | 9.2, 9.4, 9.1 | 6.7, 5.9, 6.3 | 6.4, 6.2, 5.8 |
| 10 GB/s | 5.5, 5.8, 5.7 | **6.1, 5.9, 6.0** | 3.8, 4.0, 4.0 | **5.7, 5.3, 5.6** |

The fault case `failed_distributors_delay_no_read` pauses two of eight agents and kills a third. With three agents of release 0.4.0 instead, the others asked the node for those shares.

## What remains

- **The threshold counts hosts, and does not measure the nodes' load.** Where nodes have bandwidth to spare, groups cost 0.1 to 0.6 s at p99 and 40% more daemon CPU time.
- Part of that is compression, which a distributor repeats for each member because its cache holds raw blocks. The simulation does not charge for it.
- The share of a host that is off goes to the nodes, and not to another member.
- Nothing has run with 1,000 hosts, or on separate machines.
