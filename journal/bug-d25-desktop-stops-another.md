# D25: One desktop took the space or the read permits of others

**Found by:** An independent review by a model (export).

**Symptom:** On XFS, a desktop that wrote without end left 15 MiB of 1,040 MiB, so a small one got `ENOSPC`. On a stalled disk, 64 reads of one desktop blocked the cached reads of all.

**Cause:** XFS preallocates up to a growing file's size, which the space policy had not granted. Every overlay read needed one of 64 permits of the process.

**Fix:** On XFS, the log allocates 1 MiB ahead, so no append triggers speculative preallocation. The same case now leaves 207 MiB.
Cached reads need no permit, and each overlay has one of its own. Further reads wait on the desktop's loop instead of in a thread.

**Cost:** Up to 1 MiB of space and two more read buffers for each desktop.

**Tests:** `xfs_preallocation_stops_other_desktops`, `blocked_reads_stall_other_overlays`.
