# C3: a restore forgot a newer host

**Found by** an independent review by a model, of the repository's commands.

**Symptom.** The agent of a host that the backup lacked exited at its restart, `status` passed, and a prune deleted its desktops'
version.

**Cause.** Every command knew only the restored list of hosts.

**Fix.** `cluster restore` reads the daemons' catalogs, and takes newer hosts and addresses from them. Daemons may be down then, so
each also keeps the log that a restore supersedes. A lost agent starts from that, `status` names it, and the next publish, order or
removal registers it again.

**What remains.** A host is lost if no daemon that knew it answers, because the command then has no record of it.

**Cost.** The file `superseded-catalogs`. After any restore, a silent host delays those commands by 2 s more.

**Tests.** The fault case `restore_forgets_added_host`, and `test_cluster_restore.py`.

## A gap in the first fix

An independent review by a model, of this fix, found that a host that was renamed after the backup stayed unregistered, although the
restore reported its entry. The backup's entry still had its address. `cluster restore` now first repeats the lost removal of that
entry. If it reached no daemon, the next command reports the new name "as a removed host", and the operator renames it again. The test
is `test_restore_keeps_a_renamed_host`.
