# I16: A repository of release 0.1 stays readable by all users (open)

**Found by** the work on [permissions](publish.md#permissions).

**Symptom.** Any local user can read an image that is published into such a repository. The command warns.

**Cause.** New files get the catalog's mode, which was 0644.

**Why it is open.** Closing it needs a group that has the daemons of every host, including those that are off or run 0.3.0, which
report no group IDs. Release 0.1 did not require equal IDs, so a site where the local `bootcache` group works looks to a command like
one where it would stop every boot. Only the operator can name the group, with `cluster init --group`.

**Attempt.** A build applied the default group at each publish into such a repository. The expected failure passed, but a reader with
another group ID then could not open the catalog, as a daemon of such a host could not. It was reverted.

**Test.** The expected failure `old_repository_stays_world_readable`.
