# Partitioning

## Problem

Every agent must rank the nodes for a fingerprint identically, without a coordinator. Plain rendezvous hashing does, but it
scores every node for every request. A table of partitions makes a lookup O(1), at the price of imbalance and memory.

## Options

A node's share of `P` partitions among `N` nodes is binomial, with a relative standard deviation of about `sqrt(N / P)`.
These figures are calculated:

| Partitions | Deviation, 150 nodes | Deviation, 1,000 nodes | Table of two nodes each |
|--:|--:|--:|--:|
| 2^12 | 19% | 49% | 16 KiB |
| 2^16 | 4.8% | 12% | 256 KiB |
| **2^18** | 2.4% | 6.2% | 1 MiB |
| 2^20 | 1.2% | 3.1% | 4 MiB |

The count cannot follow the cluster's size, because changing it moves nearly every block. With 2^18 partitions,
`OwnershipTest.LargestShareIsCloseToTheMean` measures:

| Nodes | 2 | 15 | 150 | 1,000 |
|---|--:|--:|--:|--:|
| Largest share over the mean | 1.000 | 1.012 | 1.077 | 1.186 |

## Decisions

- **Lazy entries.** Filling the tables of that test takes 1.6 s, most of it for 1,000 nodes (about 5 µs per partition). Done
  eagerly, it would stop the main loop at each membership change. An unused table has no resident pages.
- **Two nodes per entry.** One failure keeps lookups O(1). If both are down, the lookup scores all nodes, which gives the same
  answer as a catalog without the failed nodes, so agents agree however they learned of the failure.
- **One table per node list per process.** It only matters in the simulation, where 2,000 daemons share 1 MiB instead of
  filling 2 GiB.

## A limit

The table does not remove the scoring from a cold storm. The host cache lets an agent request each fingerprint only once,
and a host reads fewer distinct blocks in one storm than there are partitions. Most lookups of an agent's first storm therefore
fill an entry. That costs 5 µs at 1,000 nodes, against about 200 µs for the fetch. The table pays off in later storms, in
`image warm` and in the simulation.
