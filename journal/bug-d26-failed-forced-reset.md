# D26: A failed forced reset locked a client out of its intact disk

**Found by:** An independent review by a model (export).

**Symptom:** `desktop reset --force` failed on a sync error. The writes remained, but their client was refused.

**Cause:** The revocation was stored before the record, as a separate change.

**Fix:** A stored client names its boot, and is refused only if the record has another. The record's update is thus the only change.

**Cost:** Client list format 2.

**Tests:** `failed_forced_reset_revokes_client`, `DesktopAccessTest.FailedForcedResetKeepsTheClientExpectedAndAdmitsIt`.
