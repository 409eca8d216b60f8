# 1,000 machines with full-size boots

## The question for 1,000 machines

[The simulation](thousand-hosts.md) has run 140 hosts with the load plan and agent groups, and real processes only 8 MiB boots. With 990 hosts, 150 nodes and 30 versions: is a prepared storm within 2 s of its limit,
and a profiled one within twice that? How long does the site take to recover when every daemon restarts? Connections per node, and the load on each plan's owner, grow with the host count, so no smaller site answers it.

## Result

**Both storms miss their targets, and the restart meets its own.** The prepared p99 is 29.5 s and the profiled one 61.8 s, against a limit of 14.4 s. The site was healthy 13.6 s after every daemon had restarted.
The hosts' single cores are the bottleneck. The nodes, the array and the catalog all have room.

## Method

Commit `76b0300`, on 1,000 machines: ten for the array, 150 hosts with 2 vCPUs and a node, and **840 hosts with 1 vCPU and 4 GiB**, which is half of what the other series had. With two, the run would have cost more machine time than was available.
Agents had `--memory 2304MiB --disk 2304MiB`, and nodes 1 GiB of each. The storm is the first 45 s of 40,000 `recorded` boots in 240 s, over vhost-user, with ten versions of each of three images.
**Each row is one run.** No byte was wrong, and no request failed.

**The prepared storm was not fully prepared.** The hosts started 53 s late, which left 140 s before the daemons' restart, where 160 s are needed. `image warm` and both checks had not succeeded by their deadlines,
and a host still fetched 30% of its blocks during the storm. The pause of all nodes did not run.

## How long it took

| Boot time, s | Boots | Mean | p50 | p90 | p99 | Unfinished | Longest request | CPU s per boot | Fetched / needed | Array reads / floor | Read twice |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Limit | 7,521 | 11.5 | 11.3 | 12.3 | **14.4** | 0 | 0.2 | 0.9 | | | |
| Prepared | 7,521 | 14.8 | 13.5 | 19.8 | **29.5** | 1 | 1.1 | 3.2 | 0.30 | 0.22 | 2 |
| Profiled | 7,521 | 25.7 | 22.6 | 42.1 | **61.8** | 1 | 2.7 | 5.7 | 1.14 | 2.66 | 73 |
| Every daemon killed and restarted at second 2 | 1,715 | 18.9 | 18.0 | 24.9 | 35.3 | 0 | 5.3 | 6.7 | | 0.14 | 4 |

| Phase: half of the hosts / 90% / the last, s | Limit | Prepared | Profiled |
|---|--:|--:|--:|
| Open the disk | 0 | 0.06 / 0.09 / 0.28 | 0.05 / 0.13 / 0.31 |
| A third of the first boot's requests | 1.2 / 2.5 / 4.2 | 1.5 / 2.9 / 6.4 | 3.2 / 6.1 / 16.8 |
| Two thirds | 4.3 / 5.2 / 8.1 | 4.8 / 6.3 / 15.9 | 10.1 / 23.3 / 54.2 |
| All | 11.2 / 12.0 / 17.7 | 13.9 / 21.2 / 44.4 | 28.6 / 47.6 / 89.4 |
| One read, p50 / p99, ms | 0.010 / 0.14 | 0.031 / 1.5 | 0.037 / 23.6 |
| One write | 0.013 / 0.54 | 0.10 / 4.5 | 0.088 / 5.6 |
| One flush | 0.61 / 6.4 | 0.74 / 15.5 | 1.1 / 24.6 |

| Percent of one core, of 115 on average | Agent | Node | Replay | Other | Steal | Idle | Received, MB/s | Sent |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Limit | 0 | 0 | 12 | 1 | 1 | 101 | 0 | 0 |
| Prepared | 22 | 1 | 9 | 15 | 4 | 65 | 5.1 | 5.1 |
| Profiled | 34 | 2 | 8 | 31 | 11 | 30 | 18.7 | 18.0 |
| Its seconds 20 to 40 | 37 | 3 | 9 | 34 | 13 | 19 | 20.6 | 20.5 |

| Mean waits, s | Open | Reads under 2 ms | Reads over 2 ms | Writes | Flushes | Timer lag |
|---|--:|--:|--:|--:|--:|--:|
| Limit | 0 | 0.25 | 0.01 | 0.15 | 0.28 | 0.80 |
| Prepared | 0.05 | 0.86 | 0.86 | 0.82 | 0.50 | 1.69 |
| Profiled | 0.12 | 1.30 | 8.94 | 1.07 | 0.75 | 3.46 |
| Its slowest 1% | 0.14 | 2.17 | 44.31 | 3.38 | 2.67 | 6.31 |

**The last ones had more work:** 48 of the prepared storm's 76 slowest boots, and 58 of the profiled one's. Their hosts ran up to nine boots at once, and most of the worst had under a tenth of a core idle.

## What grows with the host count

- **Not the catalog.** An open takes 0.05 to 0.12 s, and a storm reads the repository 1.3 to 1.9 times per boot.
- **Not the nodes.** In the profiled storm, each used 10 CPU s, and the busiest sent 1.28 times the mean. The array was 12% busy, and its other user's p99 was at most 4.6 ms.
- **The groups move the nodes' work to the hosts,** which here are the weaker machines. A host sends as much as it receives, and compresses each copy again. Receiving 1.9 GB and passing it on cost it about 40 CPU s.
  Groups that follow the nodes' load, and distributors that keep the compressed block, are untried.
- **Starved machines still cause failovers,** and with them the blocks that were read twice. The profiled storm's log excerpts have 626.
