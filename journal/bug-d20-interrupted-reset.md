# D20: An interrupted reset discarded later writes

**Found by:** An independent review by a model (export).

**Symptom:** `desktop reset` waited for a dead QEMU's pending read and was terminated. It applied when the array outage ended, and discarded a write that was acknowledged after its exit.

**Cause:** The agent ran each request to completion, whether or not its caller still waited.

**Fix:** A reset or delete has a token that expires with its connection. The store checks it before the change and after the sync, and reverts the change like a failed one.
Cancelling the task itself would be unsafe, because its work is on other threads.

A command that is killed between the second check and the reply has had its effect, but no write is acknowledged in that interval.

**Cost:** None.

**Tests:** `interrupted_reset_discards_later_writes`, `DesktopAccessTest.CommandThatExitsWhileTheDiskIsStalledHasNoEffect`.
