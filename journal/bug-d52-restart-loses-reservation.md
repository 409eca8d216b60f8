# D52: A restart on a full disk loses reserved space (open)

**Found by** an independent review by a model, of the clients.

**Symptom.** After an agent restart on a full ext4, a write to a range that `NO_HOLE` had reserved failed.

**Cause.** Recovery truncates the overlay's tail, and a full file system may not return that space.

**Failed attempt.** Keeping a tail of zeroes fixed ext4. On XFS, a plain restart then released a reservation that exceeded the free space, because
`reserve_space` allocated it again and truncated the file after the failure. Reading a tail of 16 GiB also took 7 s, so the change was reverted.
Setting `allocated_end_` to the end of the kept tail is left to try.

**Test.** `restart_loses_reserved_space` is expected to fail.
