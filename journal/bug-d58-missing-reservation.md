# D58: A reservation that did not fit failed other writes, and trims

**Found by.** An independent review by a model (guests and hosts). Release 0.3.0 has the bug too.

**Symptom.** A data directory was copied to a disk without space for one desktop's `NO_HOLE` ranges. While that desktop retried its writes, 1 to 7 of about 900 writes
of another got `ENOSPC`, although 226 MiB were free. A trim of its written data failed too.

**Cause.** Each request tried to allocate the whole reservation, and a failing `fallocate` takes every free block until the file is truncated again.

**Fix.** After a recovery that could not allocate the reservation, the overlay tries again only if the file system has that much free space, and a trim does not need it.

**A regression.** A review of this fix by a model found that it required space for the whole reservation, even if a crash during a trim had released only a part
(`partial_reservation_blocks_writes`). Only the missing part now counts.

**Cost.** One `statvfs` per write in that state.

**Test.** `sparse_overlay_retries_stop_other_desktop`. Before the fix, its trim fails; the other desktop's errors depend on timing.
