# C5: a restore reused version numbers

**Found by** an independent review by a model, of the repository's commands.

**Symptom.** After a restore, a prune deleted content that a running desktop read under its old number, and a lab that was assigned a
lost number booted an unrelated staged version.

**Cause.** The restored catalog counted on from the backup's last number, and agents compared only numbers.

**Fix.** A restore, or the next publish, reserves the numbers that any daemon knows, by staging and removing a placeholder. If neither
reached a daemon, two checks remain: a removal also matches desktops by digest, and an agent refuses a number that was chosen before
the restore and had other content in its superseded log.

**Rejected.** A record that skips numbers. Earlier releases would ignore it, and then every later publish.

**Cost.** Two records for each lost version. A desktop that names a lost version does not boot until `desktop reset --image`.

**Tests.** The fault cases `restore_prune_deletes_running_version` and `restore_reuses_assigned_version_number`, and
`test_cluster_restore.py`.

## A regression of the first fix

An independent review by a model, of this fix, found that a prune deleted a republished version under a desktop of a 0.3.0 agent. The
reservation gave the content a new number, and that agent ignores the digest in the query. The command now lists such an agent's
desktops and compares their digests itself, at the cost of one more call for each query. The fault case is
`restore_prune_deletes_version_of_old_agent`.
