# Read liveness

## Problem

Trials of 0.1.2 on real processes found three ways in which a read failed or hung although a source had its block:

1. With the array hung, a read that had left a restarting node stayed with the array, and later reads joined it.
2. Four failed attempts within 70 ms ended in `EIO`. With half of the array's reads failing and no node, a 16 MiB read failed.
3. Twenty desktops on a hung `--no-copy` source held every request slot, miss slot and array permit, so a healthy image got no
   reply. The nodes also reported a stall, so agents avoided them for every image.

The common cause is that each layer chose one source and then waited without limit, in a queue that all images share.
`tests/integration/test_read_liveness.py` reproduces all three: its cases fail on 0.1.2. The options below that were not
chosen were rejected by analysis, and not built.

## Taking the block from whichever source has it first

| Option | Result |
|---|---|
| A timeout on the array read, then the nodes again | A slow array gets a second read of each block. It misses a read that waits for the successor while the owner returns |
| A full fetch from a second node after a delay | On a slow array, every block is read twice, against P4 |
| **Cache-only requests beside the pending read** | Chosen. They cause no array read |

After a desktop has waited 1 s, the agent polls the first three reachable nodes of the ranking every 250 ms. Stalled nodes are
included, because their caches work. The node that the read waits for is polled only after 3 s, since on a saturated link its reply
is merely queued and a poll would send the block twice. Polling that node covers a request that waits for a slot, and a block that
arrived by transfer after the miss. A read that has fallen back to the array also sends full fetches, because the agent's own path
may be the one that hangs.

Polls shifted the timing of `StarvedNodesAndASlowArrayCauseNoFailover`, which then failed. It had depended on its seed: of 60 seeds,
25 passed without polls and 28 with them. An agent that has not waited through a whole 400 ms pause has a 700 ms timeout, which is
the length of the test's longer pauses. The test now makes every agent wait through one, and passes with all 60 seeds.

## Retries

| Option | Result |
|---|---|
| The array source retries for 60 s | A node with one bad path holds a read for 60 s that its successor could serve, and three sources take 180 s |
| Every agent repeats nodes and array | The load of one damaged block grows with the number of agents |
| **The agent repeats rounds, and reads the array itself only in the first and last, or if no node answers** | Chosen |

Rounds are 0.25 s to 2 s apart, and their delays sum to `--read-retry-timeout`. An outage restarts that time. A process that has just
failed to read a block makes one attempt per fetch and per 500 ms, so two nodes read a damaged block at most four times a second,
however many desktops wait. A guest kernel repeats a failed read page by page, so for a minute after an `EIO` the block gets one round.

## Isolating a `--no-copy` source

| Layer | Rule |
|---|---|
| Array threads | One pool per source |
| Scheduler window | A read that is unanswered for 500 ms releases its permit. A source with four such reads gets no more |
| Stall report | Only reads of the repository count |
| Node | After 3 s without an answer, requests for that source get `kUnavailable`, which frees their slots. The read continues and fills the cache |
| Miss slots | A version without an active miss on a connection can always start one |
| Request slots | The last 32 of 256 are for cache-only requests, methods, and two fetches per version |
| Miss coalescing | A request with another address stops depending on a stalled fetch, and the first block answers both |
| Agent buffers | Unchanged: a connection never waits for another's reservation |

A scheduler per source would be simpler, but sources are usually on the same array, and each would get its own fair share. A
connection per source would need 30,000 connections per agent for 30 versions on 1,000 hosts. A timeout in the agent cannot tell a
hung source from a long scheduler queue, and would cause a herd in a cold storm, so the node decides.
