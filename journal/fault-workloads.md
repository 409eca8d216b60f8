# Cold and fault workloads at one-tenth scale

## Method

Each row is `bootcache-bench storm --directory /dev/shm ARGUMENTS`: 15 hosts as real processes on one 32-core
virtual machine, seed 1, with the background client. `Q` is a quarter of the length at the same load,
`--desktops 150 --window 60s`. The first boots are the slowest, so a shortened run's p99 is nearly its maximum.
A figure in bold misses its target. No run had a wrong byte, a failed request, a mixed version or a read over 1 s.

## On a shared machine

Commit 70cad41, one run each. Other jobs ran throughout, and a storm alone causes a load average of about 20.
Above that, the times measure the machine rather than the product.

| Arguments | Load, start and end | Boot p50 / p99 / max (s) | Array reads / floor | Duplicate reads | Longest read (ms) | Background p99 (ms) | Busiest node / mean |
|---|--:|--:|--:|--:|--:|--:|--:|
| Target | | p99 20, max 30 | 1.1 without faults | 0, or k/N x floor | 100 killed, 1,000 silent | 30 | 1.25 |
| `--workload hot Q` | 43, 90 | 45.0 / **69.3** / **70.2** | 1.016 | 0 | 381 | **30.9** | 1.03 |
| `--workload hot --dedicated-nodes 8 Q` (1) | 42, 82 | 30.8 / **49.9** / **50.0** | 1.017 | 0 | 510 | 25.7 | 1.01 |
| `--workload patch Q` | 77, 94 | 64.1 / **92.1** / **92.1** | 1.078 | 0 | 295 | 27.3 | 1.02 |
| `--workload herd` | 25, 13 | 12.9 / **34.5** / **35.4** | 1.060 | 0 | 73 | 5.9 | 1.02 |
| `--workload long-tail` (p99 target 25 s) | 39, 25 | 13.0 / **43.7** / 47.5 | 1.004 | 0 | 187 | 8.7 | 1.02 |
| `--workload eviction` | 66, 51 | 28.5 / **64.4** / **67.1** | 1.021 | 0 | 278 | 11.0 | 1.02 |
| `--workload eviction --node-disk 0` (target 1% of common blocks) | 45, 77 | 33.8 / **158.5** / **161.3** | 2.697 | **12.0%** | 348 | **36.7** | 1.02 |
| Its first 30 s without scans: `--desktops 125 --window 30s --node-memory 134MiB --node-disk 0` | 13, 22 | 14.8 / **25.8** / 26.0 | 1.643 | **5.8%** | 70 | 7.9 | 1.03 |
| `--workload loss Q --fault kill-tenth` | 18, 22 | 13.1 / **24.5** / 24.8 | 1.159 | 4,333 of 7,547 | 87 | 4.8 | 1.05 |
| The same, earlier | 62, 101 | 61.7 / **86.7** / **87.1** | 1.143 | 3,482 of 7,547 | **211** | 20.4 | 1.10 |
| `... kill-all` (no boot target) | 51, 39 | 15.6 / 31.0 / 31.1 | 2.577 | **84,038** of 56,601 | **114** | 9.7 | |
| `... restart-node` | 22, 18 | 13.3 / **28.7** / 28.8 | 1.081 | **11** | 72 | 5.6 | 1.03 |
| The same, earlier (1) | 82, 113 | 119.7 / **152.6** / **152.8** | 1.075 | **75** | **594** | **73.4** | 1.03 |
| `... pause-node` | 95, 66 | 15.0 / **33.1** / **33.2** | 1.110 | 1,617 of 3,773 | 836 | 7.5 | 1.03 |
| `... isolate-host` (2) | 111, 95 | 56.7 / **88.4** / **88.8** | 1.629 | 30,685 of 56,601 | 789 | 28.3 | 1.03 |
| `... split-cluster` (2) | 101, 111 | 111.5 / **145.6** / **146.1** | 1.810 | 41,328 of 56,601 | 864 | **40.9** | 1.04 |

(1) The changes e8ef664 to f7e618c on top of 7d12bca. (2) The limit is taken as one floor: the isolated host
loses every node, and each half of the split loses the other half's.

RSS met its target in every run. Idle daemons had at most 24.5 MiB. Nodes with `--memory` of 134.6 MiB peaked at
171.5 MiB (limit 205). No agent filled its 8 GiB; in a smaller storm, agents with 128 MiB peaked at 160.6 (limit 198).

## On a machine that ran nothing else

Only the start of each storm, which has its slowest boots. Three alternating runs of each commit: e57b6fd precedes
the changes to [eviction](eviction.md) and [array scheduling](array-scheduling.md). The other columns are for 9725634.

| Arguments | Slowest boot (s), e57b6fd | 9725634 | p99 target | Median boot (s) | Array reads / floor | Duplicate reads | Longest read (ms) | Background p99 (ms) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `--workload long-tail --desktops 50 --window 20s` | 26.2, 22.9, 21.9 | 21.6, 21.9, 22.4 | 25 | 14.0–14.8 | 1.07 | 0 | 35–40 | 4.5–4.6 |
| `--workload loss --fault kill-node --desktops 40 --window 16s` | 21.6, 22.1, 22.2 | **21.7, 21.9, 22.0** | 20 | 13.6–13.7 | 1.14 | 1,022–1,067 of 2,777 | 35–44 | 3.7–3.9 |
| `--workload hot --desktops 25 --window 10s` | 17.1, 17.2, 17.4 | 17.0, 17.1, 17.1 | 20 | 13.8–14.0 | 1.02 | 0 | 34–44 | 3.0–3.2 |
| `--workload long-tail --cache-state image-warm --array-reads-per-second 45000 --desktops 25 --window 10s` | 15.3, 15.5, 15.2 | **15.3, 15.2, 16.6** | 12 | 12.7–13.9 | 0 | 0 | 6–15 | 1.8–3.3 |
| `--workload herd --desktops 200 --herd-fraction 1 --window 10s` | 25.1, 25.2, 25.5 | **29.1, 25.8, 25.8** | 20 | 25.6–28.9 | 1.03–1.04 | 0 | 89–244 | 7.2–7.7 |

The faster array only shortens `image warm`. The changes gain no boot time at this scale, and the herd is slightly
slower, with a longest read of 89 to 244 ms instead of 44 to 53. Its 29.1 s run had the most CPU time stolen by the hypervisor.

## Release 0.1.1

Commit 1728cf5, one run per figure, on virtual machines that ran no other storm. The hypervisor stole several cores during
the starred runs. Beside 0.1.0 at the same time, four smaller herds were 0.0 to 0.8 s faster, so those rows measure the machine.

| Arguments | Boot p99 (s) | Array reads / floor | Duplicate reads | Longest read (ms) | Background p99 (ms) |
|---|--:|--:|--:|--:|--:|
| `--workload eviction --node-disk 0` | **22.6** | 2.500 | **1.15%** of common blocks | 46 | 4.1 |
| `--workload loss --fault kill-node --desktops 40 --window 16s` | **21.2** | 1.144 | 1,049 of 2,777 | 43 | 4.1 |
| `... pause-node` | **22.3** | 1.135 | 769 of 2,777 | 830 | 4.3 |
| `--workload hot --desktops 25 --window 10s` | 17.3 | 1.029 | 0 | 39 | 3.5 |
| `long-tail` after `image warm`, as above | **13.7** | 0 | 0 | 13 | 3.2 |
| `--workload long-tail --desktops 50 --window 20s` * | **29.7**, 22.8 | 1.070 | 0 | 47 | 8.9, 7.5 |
| `herd`, as above * | **51.5, 32.3** | 1.043 | 0 | 104 | 17.3, 8.7 |
| `--workload campus Q --cache-state warm` * (0.1.0, idle: 13.4 s) | **22.2, 15.4** | 0.089 | 0 | 39 | 6.7, 3.3 |

## The misses

- **The first cold boots.** They make thousands of dependent misses on a mostly idle array. Simulated `campus` has a
  p99 of 17.4 s with 30 µs per request, but here the median read takes 150 µs, and a boot has 15,000 requests. In the
  herd it takes 670 µs (simulated p99: 18.7 s). A readahead bonus of 0.6 instead of 0.35 takes the simulated herd to
  17.0 s, but array reads to 1.14 x the floor.
- **After `image warm`.** Even the median boot exceeds 12 s, for the same cost per request. The simulated maximum is 12.1 s.
- **Array utilization in `long-tail`** was 38% in the 7 s with reads over 50 ms, on the shared machine; the other had no
  such second. At this scale the array is not saturated, so these runs do not test the 90% target. The herd's one such
  second had 89 to 91%.
- **Eviction without the disk tier.** See [eviction.md](eviction.md#several-leaders).
- **A restart.** Four runs with 8 hosts logged every array read, and had 4, 26, 77 and 83 duplicates. In 187 of the 190, the
  node had read the block before it was killed, and a successor read it during the 0.1 to 0.4 s of downtime. In the other
  3, a successor and the restarted node read it within 10 ms of each other. Zero needs reads to wait for a node that may
  not return, which the 100 ms limit forbids. Prefetch could wait, and made 48 of the 77 distinct requests that found the
  node dead. That was not built: it would block the 12 prefetch workers after every real crash, to save at most 0.2% of the floor.
- **Losing every node.** Each host then reads the array for itself, so the extra reads are the sum of what each host lacks,
  up to one floor per host. An early kill (`--hosts 8 --desktops 40 --window 24s`) cost 4.7 floors. Only agents that serve
  each other could share those reads, and they would be nodes. In that run, at a load average of 50, a failed attempt on a
  node took 2.9 ms on average and 88 ms at most. The long reads waited for the saturated array instead: about 100 took the 2 s
  limit of boot admission, and the longest took 8.1 s. The log showed a first read paying that limit for each of its map
  fetches too. Map blocks are now exempt, and the longest read of one more run took 2.0 s, at a load average of 20 and with a
  newer array scheduler.
- **`image warm --check` during a warm-up.** The check read map pages at warm-up priority, behind every queued data block. In
  `CheckDoesNotWaitForARunningWarmUp` it ended after 311 of 546 array reads. With the map at scan priority it ends after 90.

## What the workloads do not test

- Host caches absorb `hot`: an owner sends a block once per host. Balance with host caches smaller than the 188 MiB of
  hot blocks was not measured.
- With the default 8 GiB host caches, the second burst of `eviction` hardly asks the nodes for common blocks. Add
  `--agent-memory 512MiB` to test that. Its scans are sequential and short, and none is of small files. Short scans make
  the target harder, since they leave the nodes only 1.24 times the common blocks; `--scan-size 4GiB` gives 1.9 times.
