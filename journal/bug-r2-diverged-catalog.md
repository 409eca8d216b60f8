# R2: a diverged catalog of equal length counted as current

**Found by** an independent review by a model, of the read path.

**Symptom.** During an outage of the mounts, the array returned to a snapshot, and other content was published. Boots then got the lost
version, and `status` exited 0.

**Cause.** A refresh read only the bytes after the known length, and two publish records of one image have equal lengths.

**Fix.** A refresh reads the last known frame again, whose checksum covers the whole history. `merge_frames` compares the bytes that it
skips, also those from a peer. A writing command makes the same comparison. Comparing the whole file only after an I/O error was
rejected, because a paused daemon sees no error.

**Cost.** Each refresh reads one frame, usually under 300 bytes, where it only opened the file.

**Tests.** The fault case `diverged_catalog_of_equal_length`, and `CatalogReaderTest.OtherHistoryOfEqualLengthIsStaleWithoutAnEarlierFailure`.
