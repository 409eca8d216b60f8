# R33: a hung file hung guests of an intact version that shares its blocks

**Found by** an independent review by a model, of the read history. It was a regression of [R4](bug-r4-bad-block-disables-nodes.md).

**Symptom.** While version 1's data file hung, 16 of 25 shared blocks of version 2 got no reply within 75 s.

**Cause.** After 32 overdue reads, further fetches of a file wait. A request of version 2 joined such a fetch, and the node reported that it merely waited for its turn.

**Fix.** The node reports such a block as overdue, so the agent probes its own version's file and leaves. The reads took 4 s.

**Test.** The fault case `hung_file_hangs_sharing_version`.

**Cost.** Probes of the array for such blocks. Their number was not measured.
