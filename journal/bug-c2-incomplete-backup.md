# C2: a live backup restored versions without their files

**Found by** an independent review by a model, of the repository's commands.

**Symptom.** After an rsync during a publish and a restore, every command exited 0, and new boots got `EIO`. After a tar during a
prune, a rollback did the same.

**Cause.** A backup copies `catalog` and the files at different times, and no command compared them.

**Fix.** `cluster restore` checks the presence and size of every version's files. It names each incomplete version, rolls an incomplete
current one back to the last complete one, and exits 1 if there is none. It clears a missing profile. `image promote` and `rollback`
refuse an incomplete version.

**Cost.** Up to three opens for each version. Only `image verify` checks the content and `--no-copy` sources.

**Tests.** The fault cases `live_backup_lacks_current_version` and `rollback_to_version_without_files`, and `CatalogRepairTest`.

## Open findings of a later review

An independent review by a model found the following, for which no fix has been merged.
A saved guest resumes although the restored backup lacks its version's files (`resume_without_files_after_restore`).
