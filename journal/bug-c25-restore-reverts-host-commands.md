# C25: a restore reverted `host` commands

**Found by** an independent review by a model, of the operator's tools.

**Symptom.** After `cluster restore`, a resumed host was drained again, and a removed one was active, so `status` failed.

**Cause.** The command took only new hosts and addresses from the daemons' catalogs.

**Fix.** It also repeats each drain, resume and removal, and names the host. A repeated removal counts as forced, so removals of
versions still ask that agent if it answers.

**Cost.** A restore no longer undoes a `host remove`; `host add` does.

**Test.** The fault case `restore_reverts_host_commands`.

## A second restore

Another review by a model found that restoring the same backup again registered a host that had been retired in between. The log that the
first restore had superseded still had it, and the removal was lost. The log of a host that was off during the removal had the same effect.
A restore then repeated lost removals after its own record. The tests are `test_second_restore_keeps_a_retired_host_removed` and
`stale_host_revives_retired_host`.

## An interrupted restore

**Found by** an independent review by a model, of that fix.

**Symptom.** After a restore had failed at its last record, a repetition left a retired host registered.

**Cause.** Repeating a removal took two records, and the first registered the host. Both followed the restore record, after which daemons
no longer offer the lost log.

**Fix.** The restore record is the last one again. Each lost removal is marked before it, by a forced removal of the removed host, and the
restore record gives the marked removals its time. A removal counts as lost unless the same record has made it in both logs, so a
repetition also marks those of the failed attempt.

**Cost.** At most one more record for each lost removal. Release 0.3.0 evaluates it as no change.

**Tests.** The fault case `interrupted_restore_revives_retired_host`, and `RepetitionOutranksAStaleLogOfARetiredHost`.

## A host whose removal the backup has as unconfirmed

**Found by** an independent review by a model, of the operator's tools.

**Symptom.** A host was removed while it was off, and added again after the backup. The restore dropped it without a warning, so its agent
booted nothing. A lost `host remove --force` of such a host was not repeated either.

**Cause.** The restore compared only registered hosts, and a name in the list of unconfirmed ones never counted as lost.

**Fix.** It also takes the newest lost catalog's state of each unconfirmed host.

**Test.** The fault case `restore_forgets_readded_host`.

## An address that another host had in the backup

An independent review by a model found that the restore refused such an address with a warning, because it validated each host against
addresses that it had yet to change. It now ignores those conflicts. The fault case is `restore_keeps_outdated_address`.
