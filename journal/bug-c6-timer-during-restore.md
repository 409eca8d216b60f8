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

On a full array without reserve files, that deletion's record failed the prune before it had deleted any temporary file. The prune now
deletes those first, and keeps the other files with a warning if the record still does not fit (`full_array_prune_stops_at_abandoned_file`).

## A `--no-copy` source in the repository

**Found by** an independent review by a model, of the fix above.

**Symptom.** A killed publish's data file was published with `--no-copy`, and a prune deleted it: if a symbolic link named it, or if that
publish paused before its record. A temporary file behind a link, and the file of a version that was removed during the pause, had the same fault.

**Cause.** Only a recorded path that ended in the file's name protected the file.

**Fix.** `--no-copy` copies a source that is a content or temporary file of the repository, by inode or by the name of the link's target, and
says so. The version then depends on no file that its own record does not protect.

**Rejected.** Recording the link's target and refusing a deleted source: temporary files are deleted without a record, so a race would remain.

**Cost.** Such a publish takes the time and temporary space of a copy. That includes a hard link, and an equally named file in a snapshot
of the repository. An NBD export or a loop device of such a file is not recognized, so its operator must keep the file, as for any other source.

**Tests.** The fault cases `prune_deletes_no_copy_source` and `removal_deletes_no_copy_source`.

## A restore in place

**Found by** an independent review by a model, of these fixes.

**Symptom.** The timer ran during `rsync --delete` of a backup into the repository. Afterwards the backup's versions were removed again, and
no version had its files.

**Cause.** rsync deletes the newer claim files first, and replaces `catalog` late. The timer recreated those claims from the newer `catalog`,
and deleted a restored file, because that catalog lists it as deleted. With `--delete-after`, it appended the newer claims to the restored `catalog`.

**Fix.** The timer fails without any change if the last record lacks its claim file, or if an intact `catalog` lacks several claimed records.
It deletes no file whose deletion an earlier command has recorded. The manual also says to stop it.

**Cost.** If a removal is killed between that record and the deletion, the file stays until the next `image remove NAME` or `prune`,
and the timer only reports it (the expected failure `timer_leaks_file_after_interruption`). Only other commands
repair those two states of the catalog.

**Open.** With `--delete-after`, the timer can still complete a pending removal before `catalog` is replaced. Every file of the newer state is
still there, so the timer sees nothing wrong. The expected failure is `timer_completes_removal_during_restore`.

**Tests.** The fault cases `timer_reverts_in_place_restore` and `timer_replays_claims_during_restore`.
