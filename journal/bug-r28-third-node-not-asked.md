# R28: Reads failed although a third node could read the block

The [failover policy](failover-policy.md) has since replaced these mechanisms, and closed or narrowed what this entry lists as open.

**Found by.** An independent review by a model (read path), as a lead that was reproduced later.

**Symptom.** With the mounts of two of three hosts returning wrong bytes, 12 of 30 reads on one of those hosts failed after 60 s.

**Cause.** A round asked the owner, its successor and the agent's own mount. It asked a third node only if that mount was slow.

**Fix.** If a node has found no intact copy and the agent's own read fails, the agent asks the third candidate node, for at most 6 s.

**Test.** `corrupting_mounts_hide_third_node`.

## Three or more faulty nodes

A test by a model gave three of eight nodes errors for one file, and no agent loaded its boot set. With wrong bytes on four of five hosts, 11 of 30 reads failed after 60 s.

**Cause.** Every path stopped after three nodes: a desktop's read, its retries beside a hung local read, a boot set's preload, and a node's read of a map.
A boot set that an operator had requested stopped after two.

**Fix.** All of them now ask up to eight nodes while each returns an error. Hung reads keep [their lower limit](bug-r35-file-hangs-on-some-nodes.md).

**Cost.** Eight nodes instead of three read a block that is damaged for everyone. A desktop's read asks the additional ones only in its first and last round.

**Tests.** `corrupting_mounts_hide_fifth_node`, `FailingFileTest`, `WrongMapBytesAtSevenNodesDoNotStopTheEighth` and `DamagedBlockReachesOnlyEightNodes`.

An independent review by a model, of the read history, found that the first timeout ended a desktop's search: with a paused third node the read took 62 s, and with
a hung one it failed. The search now ends at the third node that answers heartbeats but not the request, each of which costs 6 s. The tests are `ReadPassesAPausedNode` and `ReadPassesANodeWhoseFileHangs`.

**Still open.** A block fails if its first eight nodes all return errors, which needs a cluster of at least nine. Asking every node was rejected without a trial: each agent
would make four reads on every node for each damaged block of a boot set, and repeat them every minute. Exempting only missing files would add probes for every node, which bypass the array scheduler.
`PreloadReachesANodeBeyondItsThreeCandidates` has 19 faulty nodes, and is expected to fail.
