# D10: A failed reset took effect at the next restart

**Found by:** A property test showed it earlier, and it was documented as a limit. An independent review by a model (overlay) reproduced it on real processes.

**Symptom:** With half of all syncs failing, 10 of 31 desktops whose reset had exited with an error lost their writes at the agent's restart.

**Cause:** The new record stayed in the file after its sync failed. A delete also discarded the writes before steps that could fail.

**Fix:** A failed update writes the previous record back, and retries in the background. Until that succeeds, `ID.undo` in the run directory has the previous record for the next process.
A delete commits by renaming the record to `ID.deleted`, is reverted the same way, and removes the other files afterwards.

One sequence cannot be closed: the disk stores the change but reports an error, refuses every later write, and the host reboots. The disk's content then equals that after a successful command.

**Cost:** Two new file names, and more directory syncs for a delete.

**Tests:** `failed_reset_applies_at_restart`, and `FailedDesktopCommandTest`, which fails each file operation of a reset and of a delete.
