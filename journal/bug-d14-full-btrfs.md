# D14: A full Btrfs refused reconnections and resets

**Found by:** An independent review by a model (overlay).

**Symptom:** After another program filled the data disk, a restarted agent refused a running desktop, and `desktop reset` failed with `ENOSPC`.

**Cause:** Both overwrite the record, and recovery also the overlay's header. On Btrfs, an overwrite needs space.

**Fix:** On Btrfs, a record is a preallocated file of 4 KiB without copy-on-write. An unchanged record that cannot be rewritten is only synced, and overlay recovery leaves its commit to the first write.

After a snapshot, the record's block is shared again. A reset then stores the record in an extended attribute, which needs only metadata space.
Records with a boot never go there, because a copy of the directory may drop attributes. Such a copy has a record whose overlay is missing, which is refused.
Freeing a spare file or the overlay did not work, because the snapshot keeps their blocks. Nor did a new file that is small enough to be inline.

The first attempt kept the length of 1 KiB and failed: Btrfs stored the file inline, in spite of the preallocation.

**Cost:** A record of an earlier release is converted at the first start with free space. Reading a record takes one more system call. Like every change on Btrfs, the attribute needs free metadata space.

**Tests:** `reconnect_on_full_btrfs`, `reset_on_full_btrfs`, `reset_on_full_btrfs_after_snapshot`, `reset_after_snapshot_survives_restart`, `DesktopStoreTest.ResetIsAtomicAndDurableIfAnOverwriteNeedsSpace`.
