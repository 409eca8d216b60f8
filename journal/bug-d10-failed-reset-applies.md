# D10: A failed reset took effect at the next restart

**Found by:** A property test showed it earlier, and it was documented as a limit. An independent review by a model (overlay) reproduced it on real processes.

**Symptom:** With half of all syncs failing, 10 of 31 desktops whose reset had exited with an error lost their writes at the agent's restart.

**Cause:** The new record stayed in the file after its sync failed. A delete also discarded the writes before steps that could fail.

**Fix:** A failed update writes the previous record back, and retries in the background. Until that succeeds, `ID.undo` in the run directory has the previous record for the next process.
A delete commits by renaming the record to `ID.deleted`, is reverted the same way, and removes the other files afterwards.

**Cost:** Two new file names, and more directory syncs for a delete.

**Tests:** `failed_reset_applies_at_restart`, and `FailedDesktopCommandTest`, which fails each file operation of a reset and of a delete.

## Open: the disk refuses the revert, and the host reboots

`failed_reset_applies_after_reboot` is expected to fail. The disk stores the change but reports an error, refuses every later write, and the host reboots.
The error message now says that the change can still take effect. No protocol can prevent it:

1. Take a successful reset, and cut the power after each of its writes in turn. The desktop must open each time without an operator, with its old disk before the first write and its new disk after the last.
   So some write W is the first whose presence gives the new disk.
2. Let W's sync fail, as well as every later write. In one run the disk has stored W, and in another it has not. The agent sees the same results in both, so it reports the same.
   Reading W back does not separate them, because the read can fail too, or come from the disk's volatile cache.
3. After a reboot, the first run has the new disk and the second has the old one. A report of failure is wrong in the first, and a report of success in the second.

A further commit phase only moves W, although it would pass this case, which fails the first changed write. An intermediate state that recovery refuses gives up the premise of step 1: a power failure during a lab's reset would then need an operator.
An undo record on the array or another host is unreachable in some run too, and would make every desktop's recovery depend on it.
