# D24: An export waited for a hung source without limit

**Found by:** An independent review by a model (export).

**Symptom:** `desktop export` did not exit within 90 s if a `--no-copy` source hung, or the repository hung during the copy.

**Cause:** Only the catalog read had a timeout. Block reads wait through an outage, as a guest needs.

**Fix:** The copy fails when no block has arrived during 30 consecutive checks, one second apart. Time in which a slow output file blocks the command does not count.

**Cost:** An export must be repeated after an outage of over 30 s.

**Tests:** `export_hangs_with_no_copy_source`, `export_hangs_with_repository`.
