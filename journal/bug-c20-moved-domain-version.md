# C20: a domain lost its assigned version

**Found by** an independent review by a model, of the operator's tools.

**Symptom.** After an offline move, a prune deleted the version that `desktop reset ID --image` had assigned, and the domain booted the
current one.

**Cause.** A moved domain has no desktop until its next power-on, and only the assignments of labels prevented a removal.

**Fix.** `image prune` and the timer keep a version that is assigned to a desktop. `image remove NAME@VERSION` still releases that of a
deleted domain.

**Cost.** Prunes keep the version of a deleted domain, and say so.

**Tests.** The fault case `prune_deletes_version_of_moved_domain`.

## The timer kept a formerly assigned version

**Found by** an independent review by a model, of the operator's tools.

**Symptom.** `image remove` of such a version stays pending while a host is off, and the timer then keeps the version
(`timer_skips_removal_of_former_pilot`).

**Cause.** The catalog does not record that this command has overridden the assignments.

**Tried.** Letting a pending mark override the assignments before it. Another review by a model showed that the timer then deleted an assigned
version: after a repeated, equal assignment, which writes no record (`timer_ignores_repeated_assignment`), and after a prune of 0.3.0, whose
mark looks the same. The second needs a new field, so the change was reverted.

**Fix.** The pending record has that field: `image remove` stores that it overrides the assignments. Any later assignment of the version clears it, and
a repeated, equal assignment writes a record while it is set. The command omits it if any order was recorded during its attempt.

**Rejected.** Letting assignments expire, so that `image prune` needs no `image remove`. A deleted pilot equals a domain that was assigned long ago and moved
yesterday, and that domain would silently boot another version.
