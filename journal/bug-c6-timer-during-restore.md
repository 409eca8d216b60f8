# C6: the removal timer deleted files during a restore

**Found by** an independent review by a model, of the repository's commands.

**Symptom.** While a backup was being copied back, the timer deleted the current version's files.

**Cause.** It rebuilt an old catalog from the claim files copied so far. Agents confirmed by sequence number, and every unreferenced
file counted as garbage.

**Fix.** An agent's answer carries its catalog position, which the command's catalog must contain. A file is deleted only if a record
has released it.

**Cost.** The files of a publish that was killed between linking them and its record are reported and kept, because they look like
those of a lost version.

**Tests.** The fault case `timer_deletes_version_during_restore`, and `CatalogRepairTest.FilesOfAVersionThatTheCatalogLacksAreKept`.

**Why those files stay.** Take a backup just after a publish has linked its claim, and copy back all but that claim and its catalog
frame. The directory then equals one whose publish was killed before the claim, temporary names included, and daemons that were off know
neither. Deleting the files would lose a published version. The expected failure is `killed_publish_leaves_files`.
