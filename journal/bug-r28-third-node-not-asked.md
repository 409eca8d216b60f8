# R28: Reads failed although a third node could read the block

**Found by.** An independent review by a model (read path), as a lead that was reproduced later.

**Symptom.** With the mounts of two of three hosts returning wrong bytes, 12 of 30 reads on one of those hosts failed after 60 s.

**Cause.** A round asked the owner, its successor and the agent's own mount. It asked a third node only if that mount was slow.

**Fix.** If a node has found no intact copy and the agent's own read fails, the agent asks the third candidate node, for at most 6 s.

**Cost and limits.** One more node reads a block that is really damaged. No node beyond the three candidates is asked, so that the load
does not grow with the cluster.

**Tests.** `corrupting_mounts_hide_third_node`.

**Still open.** A test by a model gave three of eight nodes errors for one file, and no agent loaded its boot set. With three of four hosts, a read failed after 62 s.
No fix was built for errors. For hung reads, asking every node after a successful probe let one bad sector [reach all nodes](bug-r35-file-hangs-on-some-nodes.md).
`PreloadReachesANodeBeyondItsThreeCandidates` is expected to fail.
