# C3: a restore forgot a newer host

**Found by** an independent review by a model, of the repository's commands.

**Symptom.** The agent of a host that the backup lacked exited at its restart, `status` passed, and a prune deleted its desktops'
version.

**Cause.** Every command knew only the restored list of hosts.

**Fix.** `cluster restore` reads the daemons' catalogs, and takes newer hosts and addresses from them. Daemons may be down then, so
each also keeps the log that a restore supersedes. A lost agent starts from that, `status` names it, and the next publish, order or
removal registers it again.

If no other daemon knew the host, no command asked it. A lost agent therefore sends its log to four random daemons each second, and
commands collect those logs too. Daemons keep them in memory, and list them only from 4 s after their start.

**Cost.** The file `superseded-catalogs`. After any restore, a silent host delays those commands by 2 s more, and a daemon that
has just started by up to 4 s.

**Tests.** The fault cases `restore_forgets_added_host` and `restore_forgets_host_unknown_to_daemons`, and `test_cluster_restore.py`.

## A gap in the first fix

An independent review by a model, of this fix, found that a host that was renamed after the backup stayed unregistered, although the
restore reported its entry. The backup's entry still had its address. `cluster restore` now first repeats the lost removal of that
entry. If it reached no daemon, the next command reports the new name "as a removed host", and the operator renames it again. The test
is `test_restore_keeps_a_renamed_host`.

## A lost host that keeps running

An independent review by a model found that such an agent looked for a superseded log only at its name checks, up to 60 s apart. It now
looks each second. The fault case is `prune_precedes_running_lost_host`.

## A lost host that is off, or runs 0.3.0

Such a host leaves no trace that a command could read, and a prune took that for permission. Now the restore needs evidence that it
knows every host. A daemon that has seen a lost record appear on its own mount was running before the backup replaced the repository, and polls it
each second, so it has seen every `host add`. Without one, the restore record keeps all removals pending until the operator runs
`cluster restore --confirm-hosts`. Boots, publishes and orders do not wait.

**Rejected.** Accepting any daemon that answers: after a power failure, one that missed the `host add` can start before the command.
Accepting one that has merely read a lost record: a review by a model showed that it can have started on a newer backup
(`second_backup_makes_false_witness`). A waiting period: a host can stay off for longer, and one of 0.3.0 never reports.

**Cost.** One more command after a restore that no 0.4.0 daemon has witnessed, which includes one that loses no record. The result
depends on a true confirmation, as after `host remove --force`, and on a witness that was not cut off from both the array and all other
hosts since the `host add`. Commands of 0.3.0 ignore the mark.

**Tests.** The fault cases `restore_forgets_stopped_host` and `restore_forgets_host_of_previous_release`, and the tests of `--confirm-hosts` in
`test_cluster_restore.py`.

## Open: two limits of the witness

Both were found by an independent review by a model, of this fix.

**A false witness** (`publish_on_backup_makes_false_witness`). Every daemon that knows a new host is off. Another starts on a backup, and the
operator publishes there without `cluster restore`, and then restores an older backup. That daemon counts as a witness, and a prune deletes
the new host's version. Every reachable file and process is then in the state that it would have without the `host add`, so no test of
them can tell the difference. Requiring `--confirm-hosts` after every restore would pass this case, but a prune on the first backup would
still delete the version. It was not done.

**A repeated restore** (`repeated_restore_defers_removals`). Once the daemons have restarted, a second `cluster restore` finds no lost record,
so removals stay pending until `--confirm-hosts`. Keeping the first result would be unsafe: the command sees the same after a backup from
that moment was copied back, while every daemon that knows a newer host is off.
