# D52: An agent restart on a full disk lost reserved space

**Found by:** An independent review by a model (clients).

**Symptom:** A write to zeroes without a hole failed with `ENOSPC` after a restart, if root had filled an ext4.

**Cause:** Recovery truncated the reservation, and the service account could not allocate the blocks again.

**Fix:** An overlay with reserved ranges keeps a tail that has only zeroes. A torn write still needs the truncation.

**Cost:** Recovery reads the reserved space.

**Test:** `restart_loses_reserved_space`.
