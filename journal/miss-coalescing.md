# Miss coalescing

## Problem

2,000 desktops miss one block within 200 ms. A cache that only checks and fills sends the array one
read for each request that arrives before the first read completes. The slower the array becomes,
the longer that interval is, so the overload feeds itself.

## Options

The counts follow from each design, for 2,000 desktops on 50 hosts and an array read that outlasts
the 200 ms. Only the last design was built.

| Coalescing | Requests to nodes | Array reads |
|---|--:|--:|
| None | 2,000 | 2,000 |
| In each agent | 50 | 50 |
| In the owner | 2,000 | 1 |
| In both | 50 | 1 |

Leases, as in memcached, also give one read: the owner tells the first requester to fetch the block.
But all others then depend on that requester, and its crash or pause costs them a lease timeout.
An owner that reads the array itself needs no timeout, and sees the total demand for each block.

`make_read_through_cache` is the same code in both daemons. In its test, 2,000 requests wait for a
read of 5 s and the first is cancelled: 1,999 get the block, from one read.

## What a plain single-flight map gets wrong

- **Ownership of the fetch.** If the first requester's task does the fetch, its disconnection cancels
  everyone's. Here the cache owns the fetch, which completes even without waiters.
- **Priority inversion.** A boot can join a fetch that `image warm` started. Each waiter therefore adds
  its priority, and every later increase, to the shared `Demand`.
- **Shared errors.** The key is a fingerprint, but an error belongs to an address: one version's file
  can be damaged while another version has the same block intact. After a failure, waiters with
  another address start one new shared fetch. A declined readahead is likewise reported only to
  waiters that are speculative themselves.
- **The gap between lookup and join.** A threaded implementation needs a second lookup under the lock.
  Here both steps run on the main loop without a suspension. Hits stay on the connection threads.
- **Hidden popularity.** A herd is one insertion and no hits, so the hottest blocks would look unused.
  Each waiter records a use when the block arrives.

## Across a change of membership

Coalescing holds per owner, so a new owner would read its whole share from the array again. Two
mechanisms prevent that: a cache-only request to the previous owner on a miss (`PeerTier`), and a
background transfer (`transfer.h`). A cache-only request never waits for a fetch, so two nodes that
each consider the other the owner cannot deadlock.

- **Always asking the next node** would add a round trip to every miss of a cold cluster. Instead, a
  starting node asks eight others whether they hold any block, and skips the lookups if none does.
  `TransferTest` counts 0 lookups for a cold cluster, and 0 once a change has settled.
- **Letting the new owner pull** would make every starting node contact every other. The holder offers
  instead, so empty nodes send nothing, and a drained node knows when it has finished.
- **Asking only the next node in the ranking** was the first version. When three nodes joined three
  others during a storm, 7 of 600 blocks were read again, because the next node was often new too.
  Asking up to four candidates concurrently: 0.
- **A lookup timeout of 400 ms, then 250 ms,** made one read take 1.001 s when a drained node was also
  paused: the agent had already spent its own timeout on that node. It is now 120 ms, and applies
  only while a desktop waits.

A block that both owners read from the array at the moment of the change is still read twice, and a
transferred block arrives without its reuse count.
