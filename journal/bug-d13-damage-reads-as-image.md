# D13: A damaged or lost write read as the image's bytes

**Found by:** This was a documented limit. An independent review by a model (overlay, export) reproduced it.

**Symptom:** After power loss, one damaged byte in the last flushed record silently removed that write. So did a failed writeback, if the run directory was emptied before the agent restarted.

**Cause:** Recovery takes an invalid record past the committed end for a torn write, and the header with that end was not synced. For unflushed writes, only the run directory had the log's end.

**Fix:** A flush syncs the header too. One sync cannot suffice: if header and records shared it, an ordinary power failure could leave a header that describes missing records.

Without the acknowledged end, recovery asks the kernel for an unreported writeback error. It uses `sync_file_range`, which starts no I/O, because `fdatasync` would also report a transient error and refuse an intact desktop.
A failed sync consumes that error, so it now verifies the records at once, and stores a loss in the header.

`desktop export` does not ask the kernel, because that would take the error from the agent.

**Cost:** A 4 KiB FUA write through NBD, on ext4 on a loop device of a loaded machine, took 554, 515 and 492 µs, against 372, 409 and 296 µs in alternating runs of 0.3.0. On a slow disk, a flush takes up to twice as long.

**Tests:** `flushed_record_damaged_after_power_loss`, `damage_after_clean_stop_and_power_loss`, `emptied_run_directory_hides_lost_write`, `OverlayTest.LostWriteIsRefusedWithoutTheAcknowledgedEnd`.

## Open: an emptied run directory and an evicted inode

`evicted_inode_hides_lost_write` is expected to fail. The disk loses an unflushed write, the agent is killed, its run directory is emptied without a reboot, and the kernel evicts the inode.
Two fixes were built, and both pass that case. Both store a value in the overlay's second sector, with a checksum that covers the kernel's boot ID.

| Attempt | Why it was reverted |
|---|---|
| Copy the acknowledged end there after each append, without a sync | The case spares the header, because it fails only payload writes. When every write failed, 5 of 7 runs still read the image's bytes |
| Sync a dirty flag before the first write after each flush, and refuse a flagged overlay that has no acknowledged end | On a healthy disk, a kill and an emptied run directory then refused a desktop that had all its writes. It also adds a third sync to each flush |

Both also left desktops refused in `storm_disk`, whose power loss keeps the kernel's boot ID. With a new boot ID after each power loss, the first attempt passed it.

**No fix exists while a write is acknowledged before a sync.** Compare two runs with the same writes, except that the second has one more, of which the disk stores nothing.
After the kill, the emptying and the eviction, the next agent finds the same bytes in both. It must either serve both, which hides the loss, or refuse both, which discards an intact desktop's writes.
A second copy in memory, such as `/dev/shm`, only adds a directory that must not be emptied. A sync before every acknowledgement would give each write the cost of a flush, which is the cost that a guest avoids by not flushing.
