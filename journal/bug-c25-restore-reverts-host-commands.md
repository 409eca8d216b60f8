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
A restore now repeats lost removals after its own record. The tests are `test_second_restore_keeps_a_retired_host_removed` and
`stale_host_revives_retired_host`.

## Open findings of a review of the last fixes

An independent review by a model found that a restore registers a retired host before it removes it again. If it fails in between, a
repetition keeps the host (`interrupted_restore_revives_retired_host`). No fix was tried.
