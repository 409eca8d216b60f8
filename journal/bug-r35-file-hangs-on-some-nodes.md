# R35: a file that hung on some nodes stopped reads that other nodes could serve

The [failover policy](failover-policy.md) has since replaced these mechanisms, and closed or narrowed what this entry lists as open.

**Found by** an independent review by a model, of the read history. It was a regression of [R4](bug-r4-bad-block-disables-nodes.md).

**Cause.** A node reports no stall while it completes reads of other files. Only the first two attempts of a desktop's request could leave such a node.

| Symptom | Fix | Test |
|---|---|---|
| With the file hung on two of four hosts, 6 of 48 reads never ended | The retries beside the agent's own read also leave a late node. Probes stay with a node that answers them | `AnyNodeThatCanReadTheFileDeliversItsBlocks` |
| With a `--no-copy` source missing on two hosts, every round of a read asked the same two nodes, without end | The next round skips them | `NoCopySourceOfTwoUnmountedHosts...` |
| Each miss at the node took 0.4 s, so 150 reads took 25 s | After four late requests in sequence, the file's misses go to the successor for 2 s. They took 9.8 s | `MissesAvoidItsNodeOnlyWhileTheFileHangs` |
| No agent loaded a boot set, because a preload never left the node | It leaves if its read is overdue, and a probe succeeds | `PreloadLeavesAHungFileOnlyIf...` |
| A map that hung or failed on one node hung `image warm`, and stopped every node's preloading | Nodes do the same for map blocks, and ask three nodes before they report an error | `FaultyMapPathTest` |

Unlike [R32's first attempt](bug-r32-undetected-stale-node.md), the avoidance never selects the agent's own read, and two slow reads do not start it.

A test of these fixes by a model hung a sector beyond the 4 KiB that a probe reads, and the retries left a hung read on every node. They now leave a node only while
the agent's own probes fail (`BlockThatHangsBeyondItsProbedPart...`). A preload first waits 15 s, because reads of 6 s had caused 78 second reads.

**Cost.** Each waiting preload causes a small call every 2 s, and a damaged map block is tried on three nodes. The successor reads the file's uncached blocks for up to 2 s after the node has recovered.
In the first test, the first reads still take 6.8 s with two affected hosts and 12.3 s with three, which is part of [R10](bug-r10-degraded-node-deadline.md).

## Regression: whole blocks hung on two hosts

An independent review by a model found that `retry_nodes` returned to the owner, and waited there, if the agent's own probes succeeded while its
read hung. On real processes, 9 of 24 reads were unanswered after 40 s, whereas release 0.3.0 answered them.

The retry now also asks the node after the late ones. Those reads took 5.3 s (`hung_blocks_hide_third_node` and `ReadsArriveIfOnlyWholeBlocksHangOnTwoHosts`).

The first version did so for every block at once. A test of it by a model hung 32 blocks for every reader: all three nodes reached their limit of overdue reads, and none of
64 intact blocks was read. An agent now has one such request per file pending (`RegionOf32HungBlocksDelaysNoIntactBlock`). A sector that hangs for every reader keeps that request,
so the file's other blocks then reach no third node.

In the first version, a block whose reads failed after 3 s reached 20 of 20 nodes, because later rounds kept skipping the late ones; with the second, it reached 6.

**Cost.** A sector that hangs for every reader leaves a hung read on three nodes instead of two, so [that test's limit changed](replaced-tests.md). Until a third node
reads the block, the agent sees the same events in both faults.

**Still open.** By the same argument, a block that hangs on the desktop's host and two others can only be told from a bad sector by a fourth node, and so on.
No limit serves both faults, and without one, 32 bad blocks would block their file on every node. `ReadsArriveIfOnlyWholeBlocksHangOnThreeHosts` is expected to fail.

The reads also stay unanswered if the third host returns errors for a while and is then repaired, whereas release 0.3.0 answered them within 11.5 s. Asking that node again every 2 s was tried and reverted:
0 of 16 reads were answered 25 s after the repair, as before. Probably a block whose first round met that error sends the file's one request to the second hung node. `ThirdNodeIsAskedAgainAfterItsErrors` is expected to fail.
