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

## Saved guests

An independent review by a model, of the operator's tools, found that a saved guest resumed on an incomplete version, lost its save
image and got `EIO`. The agent checked only the version's record. The restore record now lists the incomplete digests, and the agent
refuses such a resume until that disk is published again, or another `cluster restore` finds its files. Agents of 0.3.0 ignore the list.
The fault case is `resume_without_files_after_restore`.

A review of that fix by a model found the resume still refused after the files were copied in. A promotion or rollback, which checks them,
now also ends the refusal (`restored_files_do_not_allow_resume`).

## A `--no-copy` source

An independent review by a model found that a rollback, promotion or restore silently made a version current whose `--no-copy` source was
gone. Those commands now read the source's last byte, for up to 3 s, and warn if that fails. They do not refuse, because only the daemons'
hosts need the source. The fault case is `rollback_to_missing_no_copy_source`.
