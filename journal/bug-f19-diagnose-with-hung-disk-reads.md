# F19: `diagnose` and `image warm --check` passed while an agent's disk reads hung

**Found by** an independent review of the operator's tools by a model.

**Symptom.** Both commands exited 0 and counted the boot set as loaded, although the data disk answered no read.

**Cause.** The verification timed out, but its result was discarded. The report then counted the index, which only loses a block when a read fails.

**Fix.** The verification counts the blocks that stay in the index unread, and any such block makes the boot set's state `failed`.

**Cost.** A disk that answers no verification read for 10 s fails the check.

**Test.** `diagnose_passes_with_hung_disk_reads`.
