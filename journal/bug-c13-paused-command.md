# C13: a command that was paused across a restore blocked all writers

**Found by** an independent review by a model, of the repository's commands.

**Symptom.** Some commands after the restore, every writing command failed with "does not continue the catalog".

**Cause.** The paused command had left a claim file of the old history.

**Fix.** A writer fails once the repository lacks a record that it has seen, and removes its own claim. If it is killed first, other
writers name the remedy, `cluster restore`. They do not remove the claim themselves, because two of them could delete its valid
replacement. This costs one frame's read for each refresh.

**Tests.** The fault case `paused_command_blocks_restored_repository`, and `CatalogRepairTest`.
