# C10: a repeated rollback went back two versions

**Found by** an independent review by a model, of the repository's commands.

**Symptom.** A rollback failed with `EIO` and had no visible effect. Repeating it moved new boots from version 3 to 1.

**Cause.** The second command completed the first one's claim, and then selected its own target.

**Fix.** The target comes from the catalog that readers saw when the command began. Another command can still complete the claim in
between, so the error says that the change is recorded, and gives the `NAME@VERSION` with which a repetition is idempotent.

**Cost.** Two simultaneous rollbacks without a number can go back one version in total. Both print it.

**Tests.** The fault case `repeated_rollback_skips_a_version`.
