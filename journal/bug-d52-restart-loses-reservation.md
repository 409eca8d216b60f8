# D52: A restart on a full disk lost reserved space

**Found by** an independent review by a model, of the clients.

**Symptom.** After an agent restart on a full ext4, a write to a range that `NO_HOLE` had reserved failed.

**Cause.** Recovery truncated the overlay's tail, and a full file system may not return that space.

**Fix.** Recovery keeps the reserved length of the tail, and counts it as allocated. It overwrites the ranges that `SEEK_DATA` reports with zeroes, so that
no record from before a power loss can rejoin the log. It does not skip cached zeroes, because the sync of an earlier recovery may have failed.

**Failed attempts.** Keeping a tail of zeroes without counting it as allocated fixed ext4. On XFS, a plain restart then released a reservation that exceeded the free space, because
`reserve_space` allocated it again and truncated the file after the failure. Reading a tail of 16 GiB also took 7 s.
Keeping the whole tail also kept the space of the last compaction step, which failed a unit test.

**A regression.** A review of this fix by a model found that recovering a sparse copy on a smaller disk took all free space, because a failed `fallocate`
keeps its blocks (`sparse_overlay_fills_disk`). A file that has fewer blocks than its log and tail need is now truncated as before.

**Cost.** Recovery writes up to 64 MiB. With more data in the tail, it truncates as before. So does a failed append, where a concurrent sync could lose the zeroes unnoticed.

**Tests.** `restart_loses_reserved_space`, `restart_loses_reserved_space_on_xfs`, `OverlayTest.RestartOnAFullFileSystemKeepsTheReservation`, `OverlayTest.RecordInAReservedTailDoesNotRejoinTheLog`.
