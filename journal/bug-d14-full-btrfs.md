# D14: A full Btrfs refused reconnections and resets

**Found by:** An independent review by a model (overlay).

**Symptom:** After another program filled the data disk, a restarted agent refused a running desktop, and `desktop reset` failed with `ENOSPC`.

**Cause:** Both overwrite the record, and recovery also the overlay's header. On Btrfs, an overwrite needs space.

**Fix:** On Btrfs, a record is a preallocated file of 4 KiB without copy-on-write. An unchanged record that cannot be rewritten is only synced, and overlay recovery leaves its commit to the first write.

The first attempt kept the length of 1 KiB and failed: Btrfs stored the file inline, in spite of the preallocation.

**Cost:** A record of an earlier release is converted at the first start with free space. Until then, and once after each Btrfs snapshot, a reset still needs one block.

**Tests:** `reconnect_on_full_btrfs`, `reset_on_full_btrfs`.
