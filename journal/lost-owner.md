# Surviving a lost owner

## Problem

A block has one owner. When that node is lost in a storm, hosts that do not have the block yet need it from somewhere else.

## Options

1. **Reread.** Every agent moves to the same successor, which reads the block from the array once, when it is first requested.
2. **Refill from host caches.** Agents report the lost node's blocks that they hold, and each successor fetches one copy.
3. **A second copy of boot blocks.** Owners copy the blocks that at least half of the hosts read to the successor in advance.

Only the first is built. `experiments/lost_owner` counts all three on the generated full-scale workloads: 150 nodes, 6,000
desktops, a cold start and one node lost. It is a model that favors options 2 and 3: host caches evict nothing, the refill is
instantaneous, and the boot blocks are known in advance.

| Workload | Loss at | 1: array reads | 2: transfers, no array read | 3: array reads |
|---|--:|--:|--:|--:|
| `campus`, floor 396,127 | 5 s | 185 | 186 | 93 |
| | 30 s | 1,349 | 1,370 | 1,125 |
| | 120 s | 2,034 | 2,408 | 1,975 |
| | 220 s | 1,271 | 2,617 | 1,223 |
| `long-tail`, floor 1,855,500 | 5 s | 213 | 223 | 155 |
| | 30 s | 3,188 | 3,451 | 3,015 |
| | 120 s | 7,444 | 9,792 | 7,436 |
| | 220 s | 3,391 | 12,077 | 3,391 |

## Decision

Reread. Its worst row is half a second of the array's 15,000 reads/s, spread over the rest of the storm, and 0.4% of the
floor. On real processes, killing one of 8 nodes cost 161 rereads against a limit of 251, and the longest read took 64 ms
([peer-health.md](peer-health.md)).

A second copy looked like the natural protection, and is nearly useless. At 120 s it saves 59 reads in `campus` and 8 in
`long-tail`, for 33,553 and 25,819 copies (2.0 and 1.6 GiB) whether or not a node fails. By then the boot blocks are in almost
every host cache, so nobody asks for them again. The rereads are tail blocks.

Refill removes the rereads, but moves up to 3.6 times as many blocks as are needed, in a burst just after a failure. It also
needs a directory of host caches, and makes agents serve blocks, so a node's miss could wait for a desktop host. That is a lot
of mechanism for half a second of array time. It would be worth revisiting for a site with very few nodes and a slow array.
