# D27: Compaction stopped, and an interrupted export left its file

**Found by:** An independent review by a model (export).

**Symptom:** 248 of 256 trimmed MiB stayed allocated after a restart. One damaged byte in an overwritten record let the log fill the disk. Each interrupted export left a partial copy.

**Cause:** Only a write started compaction, which verified dead records too. The export's temporary file was removed only by a destructor.

**Fix:** Recovery starts compaction. An unreadable record that the index does not use is skipped, up to the next live one. The export's file has no name, or a signal handler removes it.

**Cost:** One scan of the index for each skipped record. Without `O_TMPFILE`, `SIGKILL` still leaves `bootcache-partial-*`.

**Tests:** `restart_abandons_compaction`, `damaged_dead_record_stops_compaction`, `interrupted_export_leaves_file`.
