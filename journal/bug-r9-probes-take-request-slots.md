# R9: cached blocks were not served after two minutes of an array hang

**Found by** an independent review by a model, of the read path.

**Symptom.** From about 130 s into a hang, a read of a block in the node's memory got no reply.

**Cause.** The agent called `probe_array` twice a second. A call that has timed out keeps its request slot until the reply, so these took all 256.

**Fix.** The node answers a probe within 4.5 s. For older nodes and other methods, the calls of one method may hold 64 slots, only two
once the shared slots are in use, and never the last two.

**Cost.** None known.

**Tests.** The fault case `cached_read_stuck_in_long_outage`, and `MethodCallsThatTimedOutLeaveSlotsForBlocks`.
