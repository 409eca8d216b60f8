# C10: a repeated rollback went back two versions

**Found by** an independent review by a model, of the repository's commands.

**Symptom.** A rollback failed with `EIO` and had no visible effect. Repeating it moved new boots from version 3 to 1.

**Cause.** The second command completed the first one's claim, and then selected its own target.

**Fix.** The target comes from the catalog that readers saw when the command began. Another command can still complete the claim in
between, so the error says that the change is recorded, and gives the `NAME@VERSION` with which a repetition is idempotent.

**Cost.** Two simultaneous rollbacks without a number can go back one version in total. Both print it.

**Tests.** The fault case `repeated_rollback_skips_a_version`.

## A regression of the first fix

An independent review by a model, of this fix, found that one rollback went back two versions if `catalog` lacked its last record, a
publish. The command took any record that it completed for a failed attempt of its own. It now does so only if that record is a
rollback to the same version. If a confirmed rollback is the record that `catalog` has lost, the files are the same as after a failed
one, so the next rollback without a number only completes it, and prints the version. The fault case is
`rollback_skips_version_after_catalog_repair`.

## Another command in between

If the removal timer completed the claim first, the repetition still went back two versions. A rollback without a number now creates
an empty marker file before its record, and deletes it on success. While the current version has a marker, such a rollback fails and
asks for a number. That can also happen to the second of two simultaneous rollbacks, or after a power failure has undone the deletion.
The fault case is `rollback_repeated_after_timer_skips_a_version`.

Another review by a model found that the marker was deleted before the wait for silent hosts, in which an operator may press Ctrl-C.
It is now deleted after the output. The fault case is `rollback_interrupted_in_announcement`.
