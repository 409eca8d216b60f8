# R5: a pause of the array made agents leave healthy owners

The [failover policy](failover-policy.md) has since replaced these mechanisms, and closed or narrowed what this entry lists as open.

**Found by** storms on 150 machines, and independent reviews by a model, of the read history and the read path.

**Symptom.** A 20 s pause of the array gave 335 to 507 array reads for 64 blocks. One slow read, or three errors at a saturated
array, caused hundreds of second reads.

**Cause.** The agent's evidence that the array worked was a read of the catalog, which the page cache answered. A node also reported the
queue time of a retry as a stall. Two more paths left a node without evidence: the failover deadline, and the error of a
`--no-copy` source that had paused for 3 s.

**Fix.** A request leaves a node that answers heartbeats only if another path has read the first 4 KiB *of the same block*, with direct I/O.
All misses leave only if the node has also completed no later read. Otherwise that one block moves (`RequestMonitor`). The deadline and
`--no-copy` errors need the same evidence. An agent probes one block of a file at a time, and at most 2.5 per second while they fail.

**Rejected.** The owner could return an error for every overdue read, but agents of 0.3.0 would then all read the array in each pause.
A first version shared one pending probe per block without a limit on its age, so one hung probe prevented all later evidence.

**Cost.** A desktop that waits over 1.5 s causes two small calls per second. Agents and nodes of 0.3.0 keep the old rule until they are upgraded.

**Tests.** The fault cases `array_pause_causes_herd` (64 reads), `array_data_pause_causes_herd`, `slow_array_read_causes_rereads` and
`array_error_in_storm_causes_failover` (0 extra reads each); `PauseOfDataReadsCausesNoFailover`, `ReadThatHangsOnlyAtItsOwnerMovesAlone`,
`LossOfAnOwnerDuringAnArrayHangCausesNoFallback` and `PauseOfANoCopySourceCausesNoSecondRead`. The simulation pauses data reads.

## `image warm` in a pause

An independent test by a model paused the array for 6 s, and `image warm` declared every node failed, because it accepted each stall report without a probe.
It now leaves a node only after another has read the stalled block, or after 30 s, so that an outage ends the command. Nodes of 0.3.0 name no block, and are
left as before. The fault case is `array_pause_fails_over_warm`.

## Open: a short recovery between two outages

An independent review by a model, of the read history, let the array return `EIO` three times for 4 s, with 0.3 s between. That caused 42 and 47 extra reads for 194 blocks, and one
uninterrupted outage none. An agent's probe succeeds in the recovery, which the owner misses in its backoff, and the request leaves when the grace period ends.
No fix was tried. A second probe could fall into the next recovery, and would delay every failover that follows an outage. `repeated_array_outage_causes_failover` is expected to fail.
