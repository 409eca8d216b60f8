# R4: one bad block made every agent avoid every node

**Found by** independent reviews by a model, of the read history and the read path.

**Symptom.** One block of one image hung or returned `EIO`. All six agents marked all six nodes as failed, and read another, fully
cached image from the array: 5,892 extra reads for 982 blocks. The same block stopped the preloading of every later image.

**Cause.** A node reported the age of its oldest read as a stall, however many other reads completed. The agent compared that with a read
of the catalog, left the node, and repeated this at each successor. It then read the array without asking their caches. The test for
an outage read the damaged version's own manifest, so a bad manifest was retried forever.

**Fix.**

- A read stops counting as a stall once the repository has answered a later one. An idle node probes a manifest to find out.
- The heartbeat names the stalled block, and the agent probes that block (see [R5](bug-r5-array-pause-herd.md)).
- An agent asks a stalled owner for its copy before the successor, and every candidate node before the array.
- The test for an outage also reads the manifests of two other versions.
- A hung read releases its scheduler permit once a later read was answered promptly. Each file has its own threads, and gets no
  further read while 32 are overdue.
- Preloading starts the next version after 30 s without progress. Cancelling and repeating the hung pass was rejected, because each
  repetition would leave a request slot occupied.

**Cost.** While reads are overdue, a daemon reads up to three 4 KiB probes per second. The heartbeat reply has an optional field.

**Garbage collection** needed the map of every live version, so a bad map block stopped it. It now skips such a block, and keeps the recently read
blocks instead (`bad_map_block_stops_collection`). The owner and two successors must all report the damage, because one node's
faulty mount must not make the others free a current version (`WrongMapBytesAtOtherNodesFreeNoCurrentBlock`). A map read that hangs still postpones it, like an outage.

**Tests.** The fault cases `bad_block_disables_all_nodes`, `hung_block_disables_all_nodes`, `unreadable_version_stalls_all_nodes` (0 extra
reads each) and `bad_block_stops_preloading`; `HungBlockAffectsNoOtherBlock`, `StalledOwnerIsAskedForItsCopyBeforeTheArray` and
`HungFilesOfOneVersionDoNotStopTheOthers`. The simulation injects bad blocks, hung blocks and hung files.

## Regression: an agent of 0.3.0 waited for a hung read of an upgraded node

An independent test of this fix by a model saw such a read wait for the whole hang, 20 s. The node's manifest probe cleared the stall, which is
the only reason for which an old agent leaves a node that answers. A heartbeat request now says whether its client moves single requests, and
other clients get the age of the oldest read, as from 0.3.0. They therefore keep R4 until they are upgraded.
The fault case is `previous_agent_waits_for_hung_read`.

## Regression: a hung block stopped the warm-up of the next version

An independent test by a model saw `image warm` of an intact version hang, because it joined the hung read of the same fingerprint in a removed version.
If the array answers other reads, a warm-up now gets an error after 30 s, and moves to the successor (`hung_block_stops_warm_of_next_version`).

**Still open.** The owner's automatic preloading waits for that read, so `hung_block_stops_preloading_of_next_version` is expected to fail.
Letting the owner read the other file after 6 s was tried and reverted: when the hung read completed later, one owner had read a fingerprint
twice, which about 1% of the simulation's seeds reported.

No fix can keep the limit of one read per owner. The case has one node, which must cache the block within 25 s, and so must read the other file. Take the same
run, but let the array answer the first read after 40 s. The node sees the same events until then, and cannot withdraw an issued read, so it reads the fingerprint
twice without any fault of its own. That limit is one of the five promises, whereas preloading only saves time.

## Open: a region that hangs beyond the probed part

A test by a model hung 64 blocks of one file for every reader of three hosts, while their first 4 KiB stayed readable. Each block leaves a hung read on two nodes and on the agent.
A daemon with 32 overdue reads of a file issues no further one, so the file's intact uncached blocks waited too. With 32 bad blocks, they are read.
No fix was tried: that limit bounds the threads and buffers that a hung file holds. `RegionOf64HungBlocksDelaysNoIntactBlock` is expected to fail.
