# D13: A damaged or lost write read as the image's bytes

**Found by:** This was a documented limit. An independent review by a model (overlay, export) reproduced it.

**Symptom:** After power loss, one damaged byte in the last flushed record silently removed that write. So did a failed writeback, if the run directory was emptied before the agent restarted.

**Cause:** Recovery takes an invalid record past the committed end for a torn write, and the header with that end was not synced. For unflushed writes, only the run directory had the log's end.

**Fix:** A flush syncs the header too. One sync cannot suffice: if header and records shared it, an ordinary power failure could leave a header that describes missing records.

Without the acknowledged end, recovery asks the kernel for an unreported writeback error. It uses `sync_file_range`, which starts no I/O, because `fdatasync` would also report a transient error and refuse an intact desktop.
A failed sync consumes that error, so it now verifies the records at once, and stores a loss in the header.

If the run directory is emptied and the kernel has evicted the inode, no trace of an unflushed write remains. `desktop export` does not ask the kernel, because that would take the error from the agent.

**Cost:** A 4 KiB FUA write through NBD, on ext4 on a loop device of a loaded machine, took 554, 515 and 492 µs, against 372, 409 and 296 µs in alternating runs of 0.3.0. On a slow disk, a flush takes up to twice as long.

**Tests:** `flushed_record_damaged_after_power_loss`, `damage_after_clean_stop_and_power_loss`, `emptied_run_directory_hides_lost_write`, `OverlayTest.LostWriteIsRefusedWithoutTheAcknowledgedEnd`.
