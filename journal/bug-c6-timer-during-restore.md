# C6: the removal timer deleted files during a restore

**Found by** an independent review by a model, of the repository's commands.

**Symptom.** While a backup was being copied back, the timer deleted the current version's files.

**Cause.** It rebuilt an old catalog from the claim files copied so far. Agents confirmed by sequence number, and every unreferenced
file counted as garbage.

**Fix.** An agent's answer carries its catalog position, which the command's catalog must contain. A file is deleted only if a record
has released it.

**Tests.** The fault case `timer_deletes_version_during_restore`, and `CatalogRepairTest.FilesOfAVersionThatTheCatalogLacksAreKept`.

## The files of a killed publish

That fix also kept the files of a publish that ended between linking them and its record. Such a file still has the publish's temporary
name, as a hard link, and a failing publish now leaves that name too. `image prune` deletes it if that process is gone, the name is newer
than the last restore, and every agent confirms that it knows no later record and has no desktop with that digest.

A backup from that moment, partly copied back, looks the same, so the timer never deletes such a file.

**Cost.** The file stays until a prune reaches all agents, and for 24 hours if another machine published it. After a restore, it is
only reported.

**Tests.** The fault cases `killed_publish_leaves_files` and `prune_keeps_files_in_doubt`.

## Open findings of a review of the last fixes

An independent review by a model published a killed publish's data file with `--no-copy`, and a prune deleted it: if a symbolic link named it,
or if that publish paused before its record. That is a regression of this fix (`prune_deletes_no_copy_source`). The case passed once with a
draft that records the link's target and refuses a deleted source. It is not merged.
