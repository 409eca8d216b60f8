# R6: one host's failed mount hung other hosts' reads of a `--no-copy` image

**Found by** an independent review by a model, of the read path.

**Symptom.** With one of three hosts unmounted, 17 or 18 of 64 reads on a healthy host had no reply after 40 s.

**Cause.** The node took the error for an outage of the repository and retried forever, but reported no stall, because the source was not
in the repository.

**Fix.** A node never waits for a failing `--no-copy` source. It replies that the source is unavailable. The agent probes the block, moves
to the successor if the probe succeeds, and otherwise asks the owner again.

**Cost.** Each such block is delayed by a failed attempt and a probe, until the mount is repaired or the host is drained.

**Tests.** The fault case `no_copy_read_stuck_on_unmounted_host`, and `NoCopySourceOfAnUnmountedNodeIsReadByItsSuccessor`.
