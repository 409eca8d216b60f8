# Deterministic simulation

## Problem

The promises can break when faults overlap, such as a restart during an array outage just after a publish. Tests on real
processes reach few such combinations, and cannot repeat one. [docs/testing.md](../docs/testing.md) describes the result.

## Choices

- **The model stores tags, not bytes.** Every sector repeats a 64-bit tag that names its image block or write. A wrong sector
  then tells where it came from, which selects the promise to report.
- **Images are sparse.** At most 144 blocks have data, placed at the start, across a map page boundary and at a short last
  block. A seed costs about 0.2 s.
- **There are three fault levels.** With every fault allowed, the only possible checks are safety and eventual completion. Seeds
  without faults can check P4 for the whole cluster, and seeds with only node and network faults can check a 10 s limit on each
  request. These two stricter checks found four of the five bugs below.
- **Each seed enables a random subset of the fault kinds.** The third bug needs one kind on three nodes at once.

## What failed

Fault durations were at first log-uniform from 10 ms to 30 s, so only one in seven outlasted the 10 s limit. A planted bug that
hides a node's stall was detected by 0 of 25 seeds, and 4,000 seeds missed the third bug below. Now 30% of the faults last at
least 15 s. The planted bug is detected by 10 of 100 seeds, and the third bug appeared in 3 of 2,000.

## Bugs found

None returned a wrong byte or lost a write.

| Promise | Frequency | Cause | Fix |
|---|---|---|---|
| P5 | 2 of 1,000 seeds | A node with an outdated catalog and a hung array path waited for the catalog before any block read. It reported no stall, so agents waited without limit. | Locating a block counts as stall time. |
| P4 | 1 of 1,000 | After two power losses, the disk tier had two damaged copies of a block. Erasing the newer one uncovered the older, so the block was not written again. | The index forgets the older copy too. |
| P5 | 3 of 2,000 | A request found nodes with hung array paths one at a time, at 3.6 s each. With 150 such nodes, that is nine minutes. | A slow failure counts toward the limit of two nodes, and a second stall needs no second grace period. |
| P4 | 1 of 3,000 | A digest was removed and published again under new file names. Nodes with an outdated catalog read the deleted files, and agents failed over. | A missing file causes a catalog refresh. |
| P5 | 1 of 10,000 | An owner behind a flapping link took 6.4 s to fail, and its stalled successor 3.7 s. | After 6 s, a demand read skips the successor. |
| P5 | 1 of 10,000 (seed 6332) | A successor with faulty array replies held a read for 7 s without being failed over, and was then cut off, which took 3 s to detect. | Open. Skipping the successor after 5 s does not help, because it was one attempt. |

The first fix for the fourth bug was wrong. The repeated read was a probe of the manifest, so the probe was changed. The same
seed then failed on a data block, which revealed the outdated catalog.
